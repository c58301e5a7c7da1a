//! Tests of the public interface over loopback TCP.

mod admission;
mod blocking_key;
#[expect(dead_code, reason = "the tests of the API use the rest")]
#[path = "../../../api/tests/api/clock.rs"]
mod clock;
mod fixture;
mod limits;
mod liveness;
mod proxy;
mod requests;
mod sessions;
