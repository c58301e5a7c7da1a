//! Why a peer's message was ignored.

use qledger_quorum::VerificationError;
use qledger_registry::BlockError;
use qledger_types::{Hash, Height, Phase, PublicKey, Round, ValidatorId};

#[derive(Debug, thiserror::Error)]
pub(crate) enum InvalidInput {
    #[error("the signers of a vote request are not in strictly ascending order")]
    SignerOrder,
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("block {block_hash:?} is invalid: {error}")]
    Block { block_hash: Hash, error: BlockError },
    #[error("the attached header or body is not that of block {block_hash:?}")]
    WrongBlock { block_hash: Hash },
    #[error("the header's round {header_round} is above the proposal's round {round}")]
    HeaderRound { header_round: Round, round: Round },
    #[error("validator {proposer} is not the proposer of height {height}, round {round}")]
    WrongProposer { proposer: ValidatorId, height: Height, round: Round },
    #[error("the certificate has height {height} and phase {phase:?}, expected prevotes of the current height")]
    WrongCertificate { height: Height, phase: Phase },
    #[error("the dispute certificate holds a vote of validator {0} that is no prevote on its block in its round")]
    WrongDisputeVote(ValidatorId),
    #[error("the recovery statement of {responder} is not signed by its sender")]
    RecoveryStatement { responder: PublicKey },
    #[error("{0}")]
    Lane(String),
}
