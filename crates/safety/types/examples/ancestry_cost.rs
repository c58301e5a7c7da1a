//! Measures the accumulator of a chain with a year of one-second blocks. Each time is the shortest of 50 runs.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::time::{Duration, Instant};

use qledger_types::{Accumulator, AncestorRoot, AncestryProof, Hash, Subtree, SubtreeRoot, encode};

const LEAF_COUNT: u64 = 31_536_000;
const BLOCK_COUNT: u32 = 1000;

fn measure_step(mut step: impl FnMut(u64)) -> Duration {
    let measure_run = |_| {
        let start = Instant::now();
        (LEAF_COUNT..).take(BLOCK_COUNT as usize).for_each(&mut step);
        start.elapsed() / BLOCK_COUNT
    };
    (0..50).map(measure_run).min().unwrap_or_default()
}

fn main() {
    let peaks = vec![1; 32 * LEAF_COUNT.count_ones() as usize];
    let mut accumulator: Accumulator = borsh::from_slice(&[encode(&(0u64, LEAF_COUNT)), peaks].concat()).unwrap();
    let duration = measure_step(|_| _ = black_box((accumulator.append_leaf(Hash::ZERO), accumulator.compute_root())));
    println!("appending a leaf and computing the root: {duration:?}");
    for age in [2, 3600, LEAF_COUNT / 2] {
        let build_proof = |leaf_count: u64| {
            let indexes = BTreeSet::from_iter((leaf_count - age.min(12)..leaf_count).chain([leaf_count - age]));
            let partition = Subtree::list_partition(leaf_count, &indexes).into_iter();
            AncestryProof {
                subtrees: partition.map(|Subtree { level, .. }| SubtreeRoot { level, root: Hash::ZERO }).collect(),
            }
        };
        let proofs = Vec::from_iter((LEAF_COUNT..).take(BLOCK_COUNT as usize).map(build_proof));
        let byte_count = proofs.iter().map(|proof| encode(proof).len()).sum::<usize>() / proofs.len();
        // The comparison with the root is the last step, so a wrong one costs the same.
        let root = AncestorRoot { first_height: 0, root: Hash::ZERO };
        let duration =
            measure_step(|height| _ = black_box(proofs[(height - LEAF_COUNT) as usize].verify_leaves(height, &root)));
        println!("a head that is {age} blocks old: a proof of {byte_count} bytes, verified in {duration:?}");
    }
}
