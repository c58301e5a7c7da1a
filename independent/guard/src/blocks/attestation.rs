//! What each attested implementation must have stated about its execution (U15, X18).

use crate::codec::{Codec, format_hex};
use crate::crypto::{Hash, hash_parts};
use crate::formats::ExecutionResult;
use crate::quorum::{MAX_IMPLEMENTATIONS, get_bit};
use crate::verdict::Denial;

define_structs! {
    struct Attestation { implementation: u8, name: String, parent_root: Hash, input_digest: Hash, tag: Hash }
}

/// What the executors of one block must attest.
pub struct ExpectedExecution {
    pub parent_root: Hash,
    pub input_digest: Hash,
    pub implementations: Vec<String>,
}

impl ExpectedExecution {
    pub fn check_attested_set(
        &self,
        attested: u8,
        result: &ExecutionResult,
        attestations: &[Attestation],
    ) -> Result<(), Denial> {
        let is_attested = |id: u8| attested & get_bit(id) != 0;
        for id in (0..MAX_IMPLEMENTATIONS as u8).filter(|&id| is_attested(id)) {
            let attestation = (attestations.iter().find(|attestation| attestation.implementation == id))
                .ok_or_else(|| refusal!(Attested, "U15: implementation {id} is attested, but has no attestation"))?;
            self.check_attestation(attestation, result)?;
            let repeats_name = |other: &Attestation| {
                other.implementation != id && is_attested(other.implementation) && other.name == attestation.name
            };
            require!(
                Attested,
                !attestations.iter().any(repeats_name),
                "U15: {:?} attests two implementations",
                attestation.name
            );
        }
        Ok(())
    }

    fn check_attestation(&self, attestation: &Attestation, result: &ExecutionResult) -> Result<(), Denial> {
        let Attestation { implementation: id, name, parent_root, input_digest, tag } = attestation;
        let registered_name = (self.implementations.get(usize::from(*id)))
            .ok_or_else(|| refusal!(Attested, "U15: implementation {id} is attested, but not registered"))?;
        require!(
            ParentRoot,
            *parent_root == self.parent_root,
            "U15: {name:?} executed on the state root {}, expected {}",
            format_hex(parent_root),
            format_hex(&self.parent_root)
        );
        require!(
            Input,
            *input_digest == self.input_digest,
            "U15: {name:?} executed the input with digest {}, expected {}",
            format_hex(input_digest),
            format_hex(&self.input_digest)
        );
        let expected_tag =
            hash_parts(&[b"qledger-attestation", parent_root, input_digest, &result.to_bytes(), name.as_bytes()]);
        require!(Attested, *tag == expected_tag, "U15: the tag of {name:?} does not cover the vote's result");
        require!(
            Attested,
            name == registered_name || !self.implementations.contains(name),
            "U15: {name:?} attests for implementation {id}, which is {registered_name:?}"
        );
        Ok(())
    }
}
