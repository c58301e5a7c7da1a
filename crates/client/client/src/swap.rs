//! Operators' swaps.

use qledger_types::{Declaration, Signed};

use crate::failover::RequestKind;
use crate::{Client, ClientError, RawClient};

impl Client {
    /// Has one node send `declaration` to its validator, once. [`Self::get_halt_report`] shows it when a vote carries it.
    pub async fn submit_declaration(&self, declaration: &Signed<Declaration>) -> Result<(), ClientError> {
        let attempt = |node: RawClient| async move { node.submit_declaration(declaration).await };
        self.node_set.run_hedged(RequestKind::Read, attempt).await.map(drop)
    }
}
