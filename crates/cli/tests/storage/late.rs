//! Requests that a node gets to only after their client has given up.

use std::io::Write;
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::TESSERA;

#[test]
fn a_node_that_wakes_does_not_carry_out_a_purge_whose_client_has_left() {
    let cluster = Cluster::start(TESSERA, 1);
    for _ in 0..30 {
        cluster.signal(0, Signal::STOP);
        wait_until("the node has stopped", || cluster.family(0)[0].is_stopped);
        let mut client = TcpStream::connect(cluster.address(0)).unwrap();
        client.write_all(b"POST /admin/purge HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        drop(client);
        cluster.signal(0, Signal::CONT);
        assert_eq!(retried(|| cluster.get(0, "/runs/1")).status, 404);
    }
}
