//! A client with a token.

use std::process::Command;

use tessera_testkit::cluster::{Answer, Cluster, request, retried};

pub struct Holder<'a> {
    pub cluster: &'a Cluster,
    pub token: String,
    /// The node that it asks.
    pub node: usize,
}

impl<'a> Holder<'a> {
    /// `rights` are the words after `tessera token --role`.
    pub fn new(cluster: &'a Cluster, rights: &str) -> Self {
        Self::of(cluster, crate::token(cluster, rights))
    }

    pub fn of(cluster: &'a Cluster, token: String) -> Self {
        Self { cluster, token, node: 0 }
    }

    /// `case` is a method and a target.
    pub fn send(&self, case: &str, media_type: &str, body: &str) -> Answer {
        let ((method, target), bearer) = (case.split_once(' ').unwrap(), format!("Bearer {}", self.token));
        let headers =
            [("authorization", &*bearer), ("content-type", media_type), ("accept", "text/csv, */*;q=0.1")];
        retried(|| request(method, &self.cluster.url(self.node, target), &headers, body.as_bytes()))
    }

    pub fn get(&self, target: &str) -> Answer {
        self.send(&format!("GET {target}"), "", "")
    }

    pub fn query(&self, text: &str) -> Answer {
        self.send("POST /sparql", "application/sparql-query", text)
    }

    pub fn update(&self, text: &str) -> Answer {
        self.send("POST /sparql", "application/sparql-update", text)
    }

    /// Sends each (method and target, media type, body), which must get its status.
    #[track_caller]
    pub fn expect(&self, exchanges: &[(&str, &str, &str, u16)]) {
        for &(case, media_type, body, status) in exchanges {
            let answer = self.send(case, media_type, body);
            assert_eq!(answer.status, status, "{case} {body:.200}: {}", answer.text);
        }
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = self.cluster.command(arguments);
        command.env("TESSERA_TOKEN", &self.token);
        command
    }
}
