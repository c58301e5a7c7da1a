//! Parity is durable with its checkpoint, and a repair survives a power loss.

use std::fs;
use std::path::PathBuf;

use qledger_storage::{Ledger, LedgerOptions};

use crate::disk::Image;
use crate::support::{Node, flip_bit, wait_until};
use crate::{Report, Scenario, build_chain};

/// Both checkpoints need it.
const SHARED_PATH: &str = "checkpoints/000000000000.state";

/// Opens `image` after `damage_files`, with neither blocks nor the genesis file.
fn open_without_history(scenario: &Scenario, image: &Image, damage_files: impl Fn(&Node)) -> Option<u64> {
    let node = Node::new();
    scenario.disk.write_image(image, node.root.path());
    node.list_files("blocks").iter().for_each(|path| fs::remove_file(path).unwrap());
    damage_files(&node);
    let options = LedgerOptions { genesis_checkpoint: None, ..node.build_options(scenario.chain) };
    Ledger::open(options).unwrap().map(|ledger| ledger.get_height())
}

#[test]
fn a_reported_checkpoint_survives_a_power_loss_and_damage_to_all_of_its_files() {
    let chain = build_chain(32);
    let scenario = Scenario::new(&chain, None);
    scenario.run_validator().unwrap();
    let mut checked_count = 0;
    for image in scenario.disk.list_images() {
        let get_height = |report: &Report| if let Report::Checkpoint(height) = report { Some(*height) } else { None };
        let Some(height) = image.reports.iter().filter_map(get_height).max() else { continue };
        let damage_files = |node: &Node| {
            let path = node.build_path(&format!("checkpoints/{height:012}.manifest"));
            qledger_state::list_checkpoint_files(&path).unwrap().iter().for_each(|path| flip_bit(path, 9));
        };
        assert!(open_without_history(&scenario, &image, damage_files) >= Some(height));
        checked_count += 1;
    }
    assert!(checked_count > 16, "{checked_count} images");
}

#[test]
fn a_repair_is_durable_and_a_power_loss_during_it_loses_nothing() {
    let chain = build_chain(32);
    let scenario = Scenario::new(&chain, None);
    scenario.run_validator().unwrap();
    let path: PathBuf = scenario.node.build_path(SHARED_PATH);
    let expected = fs::read(&path).unwrap();
    fs::write(&path, "damage").unwrap();
    qledger_files::sync_path(&path).unwrap();
    let first_index = scenario.disk.list_images().len() - 1;
    drop(Ledger::open(LedgerOptions { genesis_checkpoint: None, ..scenario.build_options().unwrap() }).unwrap());
    let images = scenario.disk.list_images();
    for image in &images[first_index..] {
        assert_eq!(open_without_history(&scenario, image, |_| ()), Some(32));
    }
    let check_file = |node: &Node| assert!(fs::read(node.build_path(SHARED_PATH)).unwrap() == expected);
    open_without_history(&scenario, images.last().unwrap(), check_file);
}

#[test]
fn the_scrub_rewrites_a_bad_sector_under_a_cached_page() {
    let chain = build_chain(16);
    let mut scenario = Scenario::new(&chain, None);
    scenario.run_validator().unwrap();
    let path = scenario.node.build_path(SHARED_PATH);
    let expected = fs::read(&path).unwrap();
    scenario.disk.fail_reads(&path, 4100);
    scenario.node.settings.scrub_interval_ms = 5;
    let ledger = Ledger::open(scenario.build_options().unwrap()).unwrap().unwrap();
    wait_until("the sector is repaired", || ledger.get_statistics().damaged_record_count == 1);
    let mut actual = vec![0; expected.len()];
    std::os::unix::fs::FileExt::read_exact_at(&fs::File::open(&path).unwrap(), &mut actual, 0).unwrap();
    assert!(actual == expected && !ledger.is_state_damaged());
}
