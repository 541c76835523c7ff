# docker build --tag tessera .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package tessera

FROM debian:bookworm-slim
# The certificates are for backups to S3.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --create-home --home-dir /var/lib/tessera --skel /dev/null tessera
COPY --from=build /source/target/release/tessera /usr/local/bin/
USER 10001:10001
ENV TESSERA_DATA=/var/lib/tessera TESSERA_LISTEN=0.0.0.0:7400
VOLUME /var/lib/tessera
EXPOSE 7400
ENTRYPOINT ["tessera"]
CMD ["node"]
