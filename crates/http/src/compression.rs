//! Compresses the long answers that are read from a version or streamed, for clients that accept gzip or zstd. One that breaks off still does.

use std::io::{self, Write};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, VARY};
use axum::http::{HeaderValue, StatusCode, Version};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use flate2::write::GzEncoder;
use futures::{TryStreamExt, stream};
use tessera_api::VERSION_HEADER;
use tessera_rdf::Compression;
use tessera_read::negotiate;

/// A shorter answer fits the first packets of a connection anyway.
const COMPRESSED_BYTES_MIN: u64 = 16 << 10;
/// What zstd holds at its fastest level, which is more than gzip does.
pub(crate) const COMPRESSOR_BYTES: usize = 3 << 19;
const OFFERS: [(&str, Compression); 3] =
    [("zstd", Compression::Zstd), ("gzip", Compression::Gzip), ("identity", Compression::None)];

enum Compressor {
    Gzip(Box<GzEncoder<Vec<u8>>>),
    Zstd(zstd::Encoder<'static, Vec<u8>>),
}

impl Compressor {
    fn new(compression: Compression) -> io::Result<Self> {
        Ok(match compression {
            Compression::Zstd => Self::Zstd(zstd::Encoder::new(Vec::new(), 1)?),
            _ => Self::Gzip(Box::new(GzEncoder::new(Vec::new(), flate2::Compression::fast()))),
        })
    }

    /// What a client needs in order to read all up to the end of `piece`.
    fn pack(&mut self, piece: &[u8]) -> io::Result<Bytes> {
        let packed = match self {
            Self::Gzip(it) => it.write_all(piece).and_then(|()| it.flush()).map(|()| it.get_mut()),
            Self::Zstd(it) => it.write_all(piece).and_then(|()| it.flush()).map(|()| it.get_mut()),
        };
        Ok(std::mem::take(packed?).into())
    }

    fn finish(self) -> io::Result<Bytes> {
        match self {
            Self::Gzip(it) => it.finish(),
            Self::Zstd(it) => it.finish(),
        }
        .map(Bytes::from)
    }
}

pub(crate) async fn compress(request: Request, next: Next) -> Response {
    let accepted = request.headers().get(ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
    let chosen = accepted.filter(|it| !it.trim().is_empty()).and_then(|it| negotiate(it, &OFFERS).copied());
    let chosen = chosen.filter(|it| it.1 != Compression::None && request.version() >= Version::HTTP_11);
    let mut answer = next.run(request).await;
    let is_long = answer.body().size_hint().upper().is_none_or(|bytes| bytes >= COMPRESSED_BYTES_MIN);
    // The end of the compressed stream shows that an answer without a length is whole, whatever a proxy does.
    let is_meant = answer.headers().contains_key(VERSION_HEADER)
        || (answer.body().size_hint().exact().is_none() && !answer.headers().contains_key(CONTENT_LENGTH));
    if answer.status() != StatusCode::OK || !is_long || !is_meant {
        return answer;
    }
    answer.headers_mut().append(VARY, HeaderValue::from_static("Accept-Encoding"));
    let Some((name, Ok(compressor))) = chosen.map(|(name, it)| (name, Compressor::new(it))) else {
        return answer;
    };
    answer.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static(name));
    answer.headers_mut().remove(CONTENT_LENGTH);
    answer.map(|body| {
        Body::from_stream(stream::try_unfold(Some((body.into_data_stream(), compressor)), async |state| {
            let Some((mut pieces, mut compressor)) = state else { return io::Result::Ok(None) };
            Ok(Some(match pieces.try_next().await.map_err(io::Error::other)? {
                Some(piece) => (compressor.pack(&piece)?, Some((pieces, compressor))),
                None => (compressor.finish()?, None),
            }))
        }))
    })
}
