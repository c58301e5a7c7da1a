//! The pool with one verifier that accepts everything.

use qledger_types::testing::derive_validator_key;
use qledger_types::{Action, Reference, SignatureLibrary, SignedPayload, TransactionBody};

use super::*;

const PEER: PublicKey = PublicKey([1; 32]);

struct AcceptingVerifier(SignatureLibrary);

impl crate::Interceptor for AcceptingVerifier {
    fn verify_signatures(
        &self,
        library: SignatureLibrary,
        chain_id: &Hash,
        transactions: &[&Transaction],
        headers: &[&SignedPayload],
    ) -> bool {
        library == self.0 || library.verify_together(chain_id, transactions.iter().copied(), headers.iter().copied())
    }
}

#[tokio::test]
async fn forgery_passes_only_as_a_batch_and_only_while_the_faulty_verifier_is_assigned() {
    let key = derive_validator_key(0);
    let body =
        TransactionBody::new(0, key.get_public_key(), Action::Transfer { to: 1, amount: 1 }, Reference::ZERO, 10);
    let forgery = body.sign(&Hash([1; 32]), &key);
    let transactions: Records<_> = [body.sign(&Hash::ZERO, &key), forgery][..].into();
    let batch = Arc::new(Batch::seal(&Hash::ZERO, &key, 0, LaneTip::EMPTY, transactions.clone()));
    for (library, faulty, correct) in [
        (SignatureLibrary::Builtin, Verifiers::First, Verifiers::Second),
        (SignatureLibrary::Independent, Verifiers::Second, Verifiers::First),
    ] {
        let metrics = Arc::new(Metrics::new());
        let checker =
            Checker::new(Hash::ZERO, VerifierSetting::Assigned, Arc::new(AcceptingVerifier(library)), &metrics);
        let pool = VerificationPool::start(checker, 1, metrics).unwrap();
        let verify_message = async |message| {
            let (sender, receiver) = oneshot::channel();
            pool.verify_message(PEER, message, move |verdict| drop(sender.send(verdict)));
            receiver.await
        };
        pool.set_verifiers(faulty);
        assert!(matches!(verify_message(Message::Batch(batch.clone())).await, Ok(Ok(_))));
        assert!(pool.find_rejected_batches(std::slice::from_ref(&batch)).is_empty());
        assert_eq!(pool.describe_disagreement(), None);

        assert!(verify_message(Message::Forward(transactions.clone())).await.is_err(), "the forward was delivered");
        assert!(pool.describe_disagreement().unwrap().contains(&forgery.signature.to_string()));
        assert!(!pool.verify_intake(Arc::new(transactions.clone())).await);
        assert_eq!(pool.find_invalid_intake(Arc::new(transactions.clone())).await, [1]);

        // The cache holds the batch.
        for verifiers in [correct, Verifiers::Both] {
            let generation = pool.get_generation();
            pool.set_verifiers(verifiers);
            assert_ne!(pool.get_generation(), generation);
            assert!(matches!(verify_message(Message::Batch(batch.clone())).await, Ok(Err(Refusal::DisputedBatch(_)))));
            assert_eq!(pool.find_rejected_batches(std::slice::from_ref(&batch)), [batch.compute_hash()]);
        }
        assert!(!pool.is_penalized(&PEER));
    }
}
