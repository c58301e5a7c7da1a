//! The store as a source of the blocks above a node's head (AR18).

use qledger_archive::BlockSource;

use crate::fixture::*;

#[test]
fn source_returns_each_uploaded_block_once_and_only_if_it_is_valid() {
    let mut fixture = Fixture::create(|_| {});
    let mut source = BlockSource::open(&fixture.config, fixture.ledger.get_chain_id()).unwrap();
    assert_eq!(source.list_highest_headers().unwrap(), []);
    fixture.upload_history();
    let head = CHAIN.get_block(LAST_HEIGHT).finalized.build_certified_header();
    assert_eq!(source.list_highest_headers().unwrap(), [head]);
    for height in 1..=LAST_HEIGHT {
        let (blocks, expected) = (source.list_blocks(height, |_| true).unwrap(), CHAIN.get_block(height));
        let [block] = &blocks[..] else { panic!("height {height} has {} blocks, expected 1", blocks.len()) };
        assert_eq!((&block.finalized, &block.batches), (&expected.finalized, &expected.batches));
        assert!(source.list_blocks(height, |_| false).unwrap().is_empty());
    }
    assert!(source.list_blocks(LAST_HEIGHT + 1, |_| true).unwrap().is_empty());
}

#[test]
fn damaged_pack_has_no_blocks_and_an_outage_is_an_error() {
    let mut fixture = Fixture::create(|_| {});
    fixture.upload_history();
    let mut source = BlockSource::open(&fixture.config, fixture.ledger.get_chain_id()).unwrap();
    std::fs::write(&fixture.list_objects("blocks")[0], "damaged").unwrap();
    assert!(source.list_blocks(1, |_| true).unwrap().is_empty());
    assert_eq!(source.list_blocks(65, |_| true).unwrap().len(), 1);
    std::fs::remove_dir_all(fixture.get_directory()).unwrap();
    assert!(source.find_last_height().is_err() && source.list_blocks(129, |_| true).is_err());
}
