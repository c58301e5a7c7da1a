//! Tests of the public interface over loopback TCP.

mod admission;
mod discovery;
mod fixture;
mod limits;
mod liveness;
mod proxy;
mod requests;
mod sessions;
