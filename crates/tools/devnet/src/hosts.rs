//! A test network for separate machines, whose APIs share one self-signed certificate and one operator token.

use std::fs::OpenOptions;
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::{Context, Result};
use qledger_types::{Genesis, Hash};

use crate::{Layout, NetworkOptions, NodeAddresses, generate_network};

const FIRST_PORT: u16 = 7300;
pub(crate) const URLS_NAME: &str = "api.urls";
pub(crate) const CERTIFICATE_NAME: &str = "api.crt";
pub(crate) const TOKENS_NAME: &str = "api.tokens";
const KEY_NAME: &str = "api.key";
/// One token carries the load of all members, so its limits must not bind.
const RATE_LIMIT: u32 = 10_000_000;

/// Assigns validators to `hosts` round-robin. A host's first node has mesh port 7300 and API port 7301, its second
/// 7302 and 7303, and so on.
pub fn generate_network_for_hosts(layout: &Layout, options: &NetworkOptions, hosts: &[String]) -> Result<Genesis> {
    let build_addresses = |(node_index, host): (usize, &String)| {
        let earlier_node_count = hosts.iter().cycle().take(node_index).filter(|other| *other == host).count();
        let port = FIRST_PORT + 2 * earlier_node_count as u16;
        let ip = host.parse().ok().filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::UNSPECIFIED);
        NodeAddresses { host: host.clone(), mesh: (ip, port).into(), api: (ip, port + 1).into() }
    };
    let assigned_hosts = hosts.iter().cycle().take(options.list_stakes()?.len());
    let addresses: Vec<_> = assigned_hosts.enumerate().map(build_addresses).collect();
    let identity = rcgen::generate_simple_self_signed(hosts).context("a host name is invalid")?;
    let genesis = generate_network(layout, options, &addresses)?;

    let urls = addresses.iter().map(|node| format!("https://{}:{}\n", node.host, node.api.port()));
    for (name, content) in [
        (URLS_NAME, urls.collect()),
        (CERTIFICATE_NAME, identity.cert.pem()),
        (KEY_NAME, identity.signing_key.serialize_pem()),
        (TOKENS_NAME, format!("test {} operator\n", Hash(rand::random()))),
    ] {
        let path = layout.get_directory().join(name);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(content.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let overrides = format!(
        "[api]
        tls_certificate = '../../{CERTIFICATE_NAME}'
        tls_key = '../../{KEY_NAME}'
        tokens_file = '../../{TOKENS_NAME}'
        limits = {{ requests_per_second = {RATE_LIMIT}, transactions_per_second = {RATE_LIMIT} }}"
    );
    let overrides = overrides.parse()?;
    (0..addresses.len()).try_for_each(|node_index| layout.merge_config(node_index, &overrides))?;
    Ok(genesis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_host_gets_distinct_ports() {
        let directory = tempfile::tempdir().unwrap();
        let options = NetworkOptions { account_count: 10, ..NetworkOptions::default() };
        let hosts = ["alpha", "alpha", "beta"].map(String::from);
        let genesis = generate_network_for_hosts(&Layout::new(directory.path()).unwrap(), &options, &hosts).unwrap();
        let addresses = Vec::from_iter(genesis.validators.iter().map(|validator| validator.address.as_str()));
        assert_eq!(addresses, ["alpha:7300", "alpha:7302", "beta:7300", "alpha:7304"]);
    }
}
