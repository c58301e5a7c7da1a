//! Failure detection and reconnection.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use qledger_network::Channel::{Bulk, Control};
use qledger_network::{Config, Limits};

use crate::fixture::Event::{Connected, Disconnected};
use crate::fixture::*;
use crate::proxy::Proxy;

/// The total time for which this thread has waited for a core, if the kernel reports it.
fn read_run_queue_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    // A kernel without these statistics reports only zeros.
    let wait_field = statistics.split(' ').nth(1).filter(|_| !statistics.starts_with("0 0 0"))?;
    wait_field.parse().ok().map(Duration::from_nanos)
}

/// Sums the timer lag above 50 ms of the test's only runtime thread, which the nodes share. It is zero on an idle machine.
/// Only a wait for a core or a pause of the whole process counts, so that a node cannot extend its own limit by a
/// blocking call or a busy loop.
struct LagMeter(Arc<AtomicU64>);

impl LagMeter {
    fn start() -> Self {
        let (total_ms, mut previous_time) = (Arc::new(AtomicU64::new(0)), Instant::now());
        let meter = Self(Arc::clone(&total_ms));
        let mut previous_run_queue_time = read_run_queue_time();
        let weak_total_ms = Arc::downgrade(&total_ms);
        // A pause of the process or its virtual machine is no run queue time, but also delays this thread.
        std::thread::spawn(move || {
            while let Some(total_ms) = weak_total_ms.upgrade() {
                std::thread::sleep(Duration::from_millis(1));
                let gap = previous_time.elapsed();
                previous_time += gap;
                total_ms.fetch_add((gap.as_millis() as u64).saturating_sub(50), Ordering::Relaxed);
            }
        });
        tokio::spawn(async move {
            loop {
                sleep_ms(1).await;
                let (mut gap, run_queue_time) = (previous_time.elapsed(), read_run_queue_time());
                previous_time += gap;
                if let Some((start, end)) = previous_run_queue_time.zip(run_queue_time) {
                    gap = gap.min(end - start);
                }
                previous_run_queue_time = run_queue_time;
                total_ms.fetch_add((gap.as_millis() as u64).saturating_sub(50), Ordering::Relaxed);
            }
        });
        meter
    }

    async fn read_lag(&self) -> Duration {
        // Lets the task and the thread record a lag that has just ended.
        sleep_ms(50).await;
        Duration::from_millis(self.0.load(Ordering::Relaxed))
    }
}

fn build_short_limits() -> Limits {
    Limits { silence_timeout_ms: 600, stall_timeout_ms: 600, ..Limits::default() }
}

async fn connect_through_proxy(limits: Limits) -> (Node, Node, Proxy) {
    let [dialer, listener] = [1, 0].map(|index| Node::spawn_with_limits(index, limits.clone()));
    let proxy = Proxy::connect_nodes(&dialer, &listener).await;
    (dialer, listener, proxy)
}

#[tokio::test]
async fn a_stopped_peer_is_reported_at_once_and_redialed_when_it_returns() {
    let total_meter = LagMeter::start();
    // An address of its own, so that no other test's socket takes the port while the peer is down.
    let peer = Node::spawn(Config { listen_address: ([127, 0, 77, 1], 0).into(), ..build_config(1) });
    let node = Node::spawn(build_config(0));
    node.connect_to(&peer).await;
    let meter = LagMeter::start();
    peer.network.shut_down();
    let detection_time = wait_until("the event", || node.get_events(&peer) == [Connected, Disconnected]).await;
    assert!(detection_time < Duration::from_millis(500) + meter.read_lag().await, "{detection_time:?}");
    sleep_ms(1500).await;
    let peer = Node::spawn(Config { listen_address: peer.network.get_local_address(), ..build_config(1) });
    let reconnection_time = wait_for_session(&node, &peer).await;
    println!("detection {detection_time:?}, reconnection {reconnection_time:?}");
    // The backoff cap grows by 8 times the lag, also that from before the peer's return (N10).
    let limit = Duration::from_secs(1) + 9 * total_meter.read_lag().await;
    assert!(reconnection_time < limit, "{reconnection_time:?}, limit {limit:?}");
}

#[tokio::test]
async fn a_silent_peer_is_reported_after_the_default_timeout() {
    let meter = LagMeter::start();
    let (dialer, listener, proxy) = connect_through_proxy(Limits::default()).await;
    proxy.freeze_connection(0);
    let detection_time = wait_until("the event", || dialer.get_events(&listener).contains(&Disconnected)).await;
    println!("detection {detection_time:?}");
    // The timeout grows by 8 times the lag (`spec/network.md`), and does not advance during it.
    let limit = Duration::from_secs(5) + 9 * meter.read_lag().await;
    assert!((Duration::from_millis(2500)..limit).contains(&detection_time), "{detection_time:?}, limit {limit:?}");
    wait_for_session(&dialer, &listener).await;
}

#[tokio::test]
async fn heartbeats_keep_an_idle_session_open_with_unequal_timeouts() {
    let node = Node::spawn_with_limits(0, Limits { silence_timeout_ms: 60_000, ..Limits::default() });
    let peer = Node::spawn_with_limits(1, Limits { silence_timeout_ms: 1000, ..Limits::default() });
    node.connect_to(&peer).await;
    sleep_ms(2500).await;
    assert_eq!(peer.get_events(&node), [Connected]);
}

#[tokio::test]
async fn a_stalled_bulk_connection_is_replaced() {
    let (dialer, listener, proxy) = connect_through_proxy(build_short_limits()).await;
    proxy.freeze_connection(1);
    dialer.network.send_message(&listener.key, Bulk, "lost".into());
    wait_until("a second session", || {
        // The announcement of the bulk count must also pass on a busy control connection.
        dialer.network.send_message(&listener.key, Control, "vote".into());
        dialer.get_events(&listener) == [Connected, Disconnected, Connected]
    })
    .await;
    dialer.network.send_message(&listener.key, Bulk, "delivered".into());
    wait_until("the bulk message", || listener.get_messages(&dialer, Bulk) == ["delivered"]).await;
}

#[tokio::test]
async fn backpressure_is_not_a_timeout() {
    let (dialer, listener, _proxy) = connect_through_proxy(build_short_limits()).await;
    let guards = (listener.recorder.control_lock.write().await, listener.recorder.bulk_lock.write().await);
    for channel in [Control, Control, Bulk, Bulk] {
        dialer.network.send_message(&listener.key, channel, "message".into());
    }
    sleep_ms(1500).await;
    drop(guards);
    wait_until("four messages", || listener.get_events(&dialer).len() == 5).await;
    assert_eq!(dialer.get_events(&listener), [Connected]);
}

#[tokio::test]
async fn a_pause_of_both_nodes_closes_no_session() {
    let (dialer, listener, _proxy) = connect_through_proxy(build_short_limits()).await;
    for _ in 0..2 {
        // Blocks the only runtime thread, as CPU starvation does.
        std::thread::sleep(Duration::from_millis(1000));
        sleep_ms(100).await;
    }
    assert_eq!((dialer.get_events(&listener), listener.get_events(&dialer)), (vec![Connected], vec![Connected]));
}
