//! Datasets on real node processes.

pub mod changes;
mod failing;
mod histories;
mod keeping;
mod reading;
mod steps;
mod twin_cases;
mod twins;
mod waiting;
mod writing;

use serde_json::Value;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

impl Site {
    /// A cluster that seals its records as soon as it has a few.
    pub fn sealing(nodes: usize) -> Self {
        let mut site = Self(Cluster::stopped(TESSERA, nodes));
        site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "6".into()));
        site.start_all();
        site.init();
        site
    }

    /// With the dataset `public`, in which nothing shows that the donor is a patient.
    fn biobank(nodes: usize) -> Self {
        let site = Self::start(nodes);
        let secret =
            "PREFIX ward: <x:ward/> PREFIX both: <x:secret/> :donor owl:sameAs :case . :case a :Patient .";
        site.ok("ingest --id secret --graph x:secret", &site.file("secret.ttl", secret));
        let open =
            "PREFIX both: <x:open/> :donor a :Donor ; rdfs:label 'Kim' . :Donor rdfs:subClassOf :Person .";
        site.ok("ingest --id open --graph x:open/donors", &site.file("open.ttl", open));
        site.ok("dataset create public --graphs x:open/*", "");
        site.ok("run", "");
        site
    }

    fn dataset(&self, name: &str) -> Value {
        let all = self.json("GET", "/admin/datasets");
        all.as_array().unwrap().iter().find(|it| it["dataset"] == name).cloned().unwrap_or_default()
    }

    pub fn wait_for_copies(&self) {
        wait_until("all files have their copies", || self.json("GET", "/status")["under_replicated"] == 0);
    }
}
