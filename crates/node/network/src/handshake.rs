//! The exchange after TLS: both hellos, then for a control connection the arbiter's decision.

use std::net::SocketAddr;

use qledger_types::PublicKey;
use tokio::net::TcpStream;

use crate::VersionRange;
use crate::error::ConnectionError;
use crate::network::{Context, Shared};
use crate::session::start_session;
use crate::signing_queue::Priority;
use crate::tls::Stream;
use crate::wire::{self, Decision, Hello, Purpose, Refusal};

/// An authenticated connection to a peer of the same chain.
pub(crate) struct Connection {
    pub stream: Stream,
    pub peer: PublicKey,
    pub hello: Hello,
    /// The range that this node's hello has.
    pub own_versions: VersionRange,
    pub version: u16,
    pub is_dialer: bool,
    pub remote_address: SocketAddr,
}

/// Returns the peer's hello, and the wire version of the connection.
pub(crate) async fn read_hello(
    shared: &Shared,
    stream: &mut Stream,
    versions: VersionRange,
) -> Result<(Hello, u16), ConnectionError> {
    let hello = wire::read_hello(stream, shared.config.chain_id).await?;
    Ok((hello, versions.select_version(hello.versions).ok_or(ConnectionError::Version(hello.versions))?))
}

pub(crate) async fn write_hello(
    shared: &Shared,
    stream: &mut Stream,
    versions: VersionRange,
    purpose: Result<Purpose, Refusal>,
    is_dialer_known: bool,
) -> std::io::Result<()> {
    let (limits, identity) = (&shared.config.limits, shared.get_identity());
    let hello = Hello {
        versions,
        chain_id: shared.config.chain_id,
        incarnation: identity.incarnation,
        assignment: identity.assignment,
        timeout_ms: if purpose == Ok(Purpose::Control) { limits.silence_timeout_ms } else { limits.stall_timeout_ms },
        is_dialer_known,
        purpose,
    };
    wire::write_and_flush(stream, &wire::encode_hello(&hello)).await
}

/// Runs TLS as the client, and returns the listener's key.
pub(crate) async fn authenticate_listener(
    shared: &Shared,
    socket: TcpStream,
    expected_key: Option<PublicKey>,
    purpose: Purpose,
) -> Result<(Stream, PublicKey), ConnectionError> {
    let priority = if matches!(purpose, Purpose::Bulk { .. }) { Priority::OutboundBulk } else { Priority::Outbound };
    let (stream, actual) = shared.get_identity().tls.open_connection(socket, priority).await?;
    match expected_key {
        Some(expected) if expected != actual => Err(ConnectionError::Key { expected, actual }),
        _ => Ok((stream, actual)),
    }
}

/// The dialer's half of the hello exchange.
pub(crate) async fn exchange_hellos(
    shared: &Shared,
    (mut stream, peer): (Stream, PublicKey),
    purpose: Purpose,
) -> Result<Connection, ConnectionError> {
    let remote_address = stream.get_ref().0.get_remote_address()?;
    let is_validator = shared.peers.read().own_address.is_some();
    let own_versions = shared.get_versions();
    write_hello(shared, &mut stream, own_versions, Ok(purpose), is_validator).await?;
    let (hello, version) = read_hello(shared, &mut stream, own_versions).await?;
    if hello.purpose.map_err(ConnectionError::RefusedByPeer)? != purpose {
        return Err(ConnectionError::Protocol);
    }
    if purpose == Purpose::Control && !hello.is_dialer_known {
        tracing::warn!(address = %remote_address, "the peer does not serve this key: it is behind, or the key was removed");
    }
    Ok(Connection { stream, peer, hello, own_versions, version, is_dialer: true, remote_address })
}

/// The node with the lower key is the arbiter. The other node starts only sessions that the arbiter has started,
/// so simultaneous dials give one session and one event on each side.
pub(crate) async fn negotiate_session(context: &Context, mut connection: Connection) -> Result<(), ConnectionError> {
    if context.shared.get_identity().key > connection.peer {
        let decision: Decision = wire::read_record(&mut connection.stream).await?;
        let number = decision.map_err(ConnectionError::RefusedByPeer)?;
        return start_session(context, connection, Some(number))
            .map_err(|(refusal, _)| ConnectionError::RefusedLocally(refusal));
    }
    if let Err((refusal, mut stream)) = start_session(context, connection, None) {
        wire::write_and_flush(&mut stream, &wire::encode_record(&Decision::Err(refusal))).await?;
        return Err(ConnectionError::RefusedLocally(refusal));
    }
    Ok(())
}
