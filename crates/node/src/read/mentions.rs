//! `/admin/mentions`: all that is asserted about some terms, and who sent it. The terms are in the body, which is never logged.

use std::{collections::BTreeSet, sync::Arc};

use axum::{Json, extract::State};
use tessera_api::Mentions;
use tessera_query::Closure;

use super::{explain::canonical, leaves, open};
use crate::{Node, http::Problem};

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Json(terms): Json<Vec<String>>,
) -> Result<Json<Mentions>, Problem> {
    let terms = terms.iter().map(|term| canonical(term)).collect::<Result<Vec<_>, _>>()?;
    let reading = open(&node, None).await?;
    let (version, _permit) = (reading.version, node.reads.admission.export().await?);
    reading.mark_heavy();
    let find = move |closure: &Closure| {
        let terms = closure.with_aliases(&Vec::from_iter(terms.iter().map(String::as_bytes)))?;
        Ok((closure.mentions(&terms)?, terms))
    };
    let (quads, terms) = reading.run(find).await?;

    let triples = BTreeSet::from_iter(quads.iter().map(|quad| [0, 1, 2].map(|place| quad[place].clone())));
    let senders = leaves::all_batches(&node, version, triples.into_iter().collect()).await?;
    let catalog = node.consensus.local();
    let batches = senders.iter().map(|id| Ok(catalog.listed(id, catalog.batch(id)?)));
    Ok(Json(Mentions { version, terms, quads, batches: batches.collect::<Result<_, Problem>>()? }))
}
