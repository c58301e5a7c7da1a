//! Loopback ports that no other devnet uses, even while one of this devnet's nodes is down.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

/// A listener on the first port of a block is the lock on the whole block. It disappears with its process.
const BLOCK_SIZE: u16 = 64;
/// Below Linux's ephemeral range, so that no outgoing connection takes the port of a node that is down.
const BLOCKS: Range<u16> = 10_240 / BLOCK_SIZE..32_768 / BLOCK_SIZE;

#[derive(Debug)]
pub struct PortReservation {
    ports: Vec<u16>,
    _locks: Vec<TcpListener>,
}

fn bind_port(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

impl PortReservation {
    pub fn reserve_free(port_count: usize) -> Result<Self> {
        // A random start makes it unlikely that a new devnet takes the ports of a stopped one.
        let first_block = rand::random_range(BLOCKS);
        let (mut ports, mut locks) = (Vec::new(), Vec::new());
        for lock_port in (first_block..BLOCKS.end).chain(BLOCKS.start..first_block).map(|block| block * BLOCK_SIZE) {
            let missing_count = port_count - ports.len();
            if missing_count == 0 {
                break;
            }
            let Ok(lock) = bind_port(lock_port) else { continue };
            locks.push(lock);
            let candidates = lock_port + 1..lock_port + BLOCK_SIZE;
            ports.extend(candidates.filter(|port| bind_port(*port).is_ok()).take(missing_count));
        }
        ensure!(ports.len() == port_count, "only {} of the {port_count} required ports are free", ports.len());
        Ok(Self { ports, _locks: locks })
    }

    /// Reserves the ports of an existing devnet again.
    pub fn reserve_exact(ports: Vec<u16>) -> Result<Self> {
        let lock_ports: BTreeSet<u16> = ports.iter().map(|port| port - port % BLOCK_SIZE).collect();
        let locks = lock_ports.into_iter().map(|port| {
            bind_port(port).with_context(|| format!("port {port} is in use; is this or another devnet running?"))
        });
        Ok(Self { ports, _locks: locks.collect::<Result<_>>()? })
    }

    pub fn get_ports(&self) -> &[u16] {
        &self.ports
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_exclude_each_other() {
        let [first, second] = [(); 2].map(|()| PortReservation::reserve_free(200).unwrap());
        assert!(first.get_ports().iter().all(|port| *port < 32_768 && !second.get_ports().contains(port)));
        assert!(PortReservation::reserve_exact(first.get_ports().to_vec()).is_err());
    }
}
