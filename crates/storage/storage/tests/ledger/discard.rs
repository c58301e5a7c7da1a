//! F9: blocks are set aside atomically.

use std::fs;

use qledger_storage::Archive;

use crate::support::*;

#[test]
fn interrupted_or_repeated_discard_keeps_exactly_the_prefix_and_preserves_the_other_blocks() {
    for kept_height in [0, 20, 64, 69] {
        let (chain, mut node) = (Chain::new(70), Node::new());
        node.settings.checkpoint_interval = 1;
        let ledger = node.open_ledger(&chain);
        node.commit_through_checkpoint(&ledger, &chain, 64);
        node.commit_blocks(&ledger, &chain, 65..=70);
        drop(ledger);

        // A file in place of the target directory fails the first step after the intent.
        fs::write(node.build_path("discarded"), []).unwrap();
        assert!(node.build_options(&chain).directory.discard_blocks(kept_height).is_err());
        fs::remove_file(node.build_path("discarded")).unwrap();
        let intent = fs::read(node.build_path("discard-intent")).unwrap();
        for _ in 0..2 {
            fs::write(node.build_path("discard-intent"), &intent).unwrap();
            assert_eq!(node.open_ledger(&chain).get_height(), kept_height);
            let discarded = Archive::open(&node.build_path("discarded/1"), chain.genesis.compute_chain_id()).unwrap();
            for height in kept_height + 1..=70 {
                let expected = chain.get_block(height);
                assert_eq!(discarded.read_block(height).unwrap().as_ref(), Some(&*expected.finalized));
                assert_eq!(discarded.read_block_batches(height).unwrap().as_ref(), Some(&expected.batches));
            }
        }
        node.commit_blocks(&node.open_ledger(&chain), &chain, kept_height + 1..=70);
        assert_eq!(node.open_ledger(&chain).get_height(), 70);
    }
}
