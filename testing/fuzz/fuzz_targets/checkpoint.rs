//! A checkpoint file, its manifest and its chunks: each is accepted exactly if it is unchanged.
#![no_main]

use arbitrary::Arbitrary;
use qledger_fuzz::mutation::{Mutation, apply_mutations, mutate_value};
use qledger_state::testing::{ModelState, build_account, build_receipt};
use qledger_state::{CertifiedState, PartialCheckpoint};

const HEADER_FIELD_BYTES: usize = 32;

#[derive(Debug, Arbitrary)]
struct Input {
    account_count: u8,
    lifetimes: [Option<u16>; 8],
    /// Restricts the file's mutations to the header's fields, which are a small part of it.
    is_header_mutated: bool,
    chunk_index: u8,
    mutations: Vec<Mutation>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let mut model = ModelState::new((0..=input.account_count.into()).map(build_account).collect());
    let lifetimes = input.lifetimes.into_iter().flatten();
    let ids = lifetimes.zip(0..).map(|(lifetime, seed)| build_receipt(u64::from(lifetime % 1024) + 1, seed).id);
    let root = model.apply_write_set(1, &[], &Vec::from_iter(ids));
    let (directory, original) = (tempfile::tempdir().unwrap(), model.encode_checkpoint());
    let open_state = |name: &str, bytes: &[u8]| {
        std::fs::write(directory.path().join(name), bytes).unwrap();
        CertifiedState::open(&directory.path().join(name), &root, 1)
    };

    let (prefix, suffix) = original.split_at(if input.is_header_mutated { HEADER_FIELD_BYTES } else { original.len() });
    let mutated = [&apply_mutations(prefix, &input.mutations), suffix].concat();
    assert_eq!(open_state("mutated", &mutated).is_ok(), mutated == original);

    let checkpoint = open_state("original", &original).unwrap().get_checkpoint();
    if let Some(manifest) = mutate_value(checkpoint.get_manifest(), &input.mutations) {
        assert_eq!(manifest.verify_root(&root).is_ok(), manifest == *checkpoint.get_manifest());
    }

    let partial = PartialCheckpoint::open(&directory.path().join("mutated"), checkpoint.get_manifest(), &root).unwrap();
    for index in partial.list_missing_chunks(1).unwrap() {
        partial.write_chunk(index, &checkpoint.read_chunk(index).unwrap().unwrap()).unwrap();
    }
    let index = usize::from(input.chunk_index % 16);
    let original_chunk = checkpoint.read_chunk(index).unwrap();
    let chunk = apply_mutations(original_chunk.as_deref().unwrap_or_default(), &input.mutations);
    assert_eq!(partial.write_chunk(index, &chunk).is_ok(), original_chunk == Some(chunk));
    assert!(std::fs::read(directory.path().join("mutated")).unwrap() == original, "the download was not repaired");
});
