//! Verifies read certificates, which a member's token gets in place of proofs of state and of absence (PR8).

use qledger_types::{ChainVerifier, Claim, Hash, ReadCertificate};

use crate::{Client, ClientError, RawClient};

impl Client {
    /// `root` must be a verified one.
    pub(crate) async fn verify_read<'a>(
        &self,
        node: &RawClient,
        certificate: &'a ReadCertificate,
        root: &Hash,
    ) -> Result<&'a Claim, ClientError> {
        if certificate.epoch > self.state.chain.lock().get_latest_epoch() {
            Box::pin(self.fetch_latest_header(node)).await?;
        }
        let membership = std::sync::Arc::clone(self.state.chain.lock().get_latest_membership());
        certificate.verify_claim(root, &membership, &ChainVerifier(self.get_chain_id())).ok_or_else(|| {
            node.reject_response(format!("no third of the stake of epoch {} has certified the read", membership.epoch))
        })
    }
}
