//! What a validator has accepted settles after its shutdown, although no client resends it (C27).

#[path = "operations/fixture.rs"]
#[allow(dead_code, reason = "this binary uses a part")]
mod fixture;

use std::time::Duration;

use fixture::{TIMEOUT, Workspace, wait_until};
use qledger_client::{Payment, RawClient};
use qledger_load::keys::TestKey;
use qledger_schema::Outcome;
use qledger_types::{Action, SigningKey};

#[tokio::test]
async fn pending_transfer_survives_the_shutdown_of_a_connected_or_isolated_entry_node() {
    let workspace = Workspace::create();
    let mut devnet = workspace.start_devnet();
    let (chain_id, key) = (devnet.get_genesis().compute_chain_id(), TestKey::new(1));
    for (entry_count, is_isolated) in [(1, true), (2, false)] {
        let node = RawClient::new(&devnet.get_layout().get_api_url(3).unwrap(), &Default::default()).unwrap();
        if is_isolated {
            devnet.kill_nodes(&[0, 1, 2]).unwrap();
            while node.get_status().await.unwrap().connected_validator_count > 1 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        let created_ms = jiff::Timestamp::now().as_millisecond() as u64;
        let payment = Payment::generate(1, Action::Transfer { to: 2, amount: 5 }, created_ms);
        let body = payment.build_body(key.get_public_key()).unwrap();
        let answer = node.submit_batch(&chain_id, &[body.try_sign(&chain_id, &key).unwrap()], Duration::ZERO).await;
        assert_eq!(answer.unwrap().outcomes, [Outcome::Pending]);
        devnet.stop_nodes(&[3]).unwrap();
        if is_isolated {
            devnet.start_all().unwrap();
            devnet.wait_until_ready(TIMEOUT).unwrap();
        }
        wait_until(|| workspace.run_for_json("balance 2")["entry_count"] == entry_count);
    }
}
