//! All that is asserted about some terms, and who sent it.

use std::collections::BTreeSet;

use tessera_api::Mentions;
use tessera_node::Error;
use tessera_query::Closure;

use super::origins::{Batches, all_batches};

impl Batches {
    /// What the latest version asserts about `terms`, which are in canonical text.
    pub async fn mentions(&self, terms: Vec<String>) -> Result<Mentions, Error> {
        let (node, reader) = (&self.versions.node, self.versions.open(None).await?);
        let (version, _permit) = (reader.version, self.versions.admission.export().await?);
        reader.mark_heavy();
        let find = move |closure: &Closure| {
            let terms = closure.with_aliases(&Vec::from_iter(terms.iter().map(String::as_bytes)))?;
            Ok((closure.mentions(&terms)?, terms))
        };
        let (quads, terms) = reader.run(find).await?;

        let triples =
            BTreeSet::from_iter(quads.iter().map(|quad| [0, 1, 2].map(|place| quad[place].clone())));
        let senders = all_batches(node, version, triples.into_iter().collect()).await?;
        let catalog = node.consensus.local();
        let batches = senders.iter().map(|id| Ok(catalog.listed(id, catalog.batch(id)?)));
        Ok(Mentions { version, terms, quads, batches: batches.collect::<Result<_, Error>>()? })
    }
}
