//! Verified reads of a payment's transaction, and the links of returns (O15, O16).

use qledger_schema::{ProvedReceipt, ReceiptView};
use qledger_types::{Action, MessageHash, ReceiptPosition, Transaction, TransactionBody, TransactionKind};

use crate::proof::verify_receipt;
use crate::{Client, ClientError, RawClient, RequestKind};

/// Why a transfer is no valid return of a receipt (O16).
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReturnError {
    #[error("{0} is no settled transfer, post or leg, so it paid nothing")]
    NoPayment(ReceiptPosition),
    #[error("{0} was not paid by the return's recipient to its sender")]
    Parties(ReceiptPosition),
    #[error("the return's amount is {amount}, but {position} paid only {paid}")]
    Amount { position: ReceiptPosition, amount: u64, paid: u64 },
}

/// The action with which `payment.to` returns `amount` of the proved `payment`. The caller bounds the sum of its returns.
pub fn build_return(payment: &ReceiptView, amount: u64, message_hash: MessageHash) -> Result<Action, ReturnError> {
    let (position, paid) = (payment.get_position(), payment.amount.0);
    let is_payment = matches!(payment.kind, TransactionKind::Transfer | TransactionKind::Post | TransactionKind::Leg);
    if !is_payment || payment.reason.is_some() {
        return Err(ReturnError::NoPayment(position));
    }
    if amount > paid {
        return Err(ReturnError::Amount { position, amount, paid });
    }
    Ok(Action::build_transfer(payment.from, amount, message_hash, Some(position)))
}

/// Checks the proved receipt of a return against the proved `payment` that its body names.
pub fn check_return(receipt: &ReceiptView, payment: &ReceiptView) -> Result<(), ReturnError> {
    build_return(payment, receipt.amount.0, MessageHash::ZERO)?;
    let has_parties = (Some(receipt.from), receipt.to) == (payment.to, Some(payment.from));
    has_parties.then_some(()).ok_or(ReturnError::Parties(payment.get_position()))
}

impl Client {
    /// The proved receipt at `position`. Fails with the code `not_found`, which has no proof, if the block has none there.
    pub async fn get_receipt(&self, position: ReceiptPosition) -> Result<ReceiptView, ClientError> {
        let attempt = |node: RawClient| async move { Ok(self.fetch_receipt(&node, position, false).await?.receipt) };
        self.run_call(RequestKind::Read, attempt).await
    }

    /// The body of the proved `receipt`, whose id is its hash. Its action has the message hash and a return's link.
    pub async fn get_body(&self, receipt: &ReceiptView) -> Result<TransactionBody, ClientError> {
        let position = receipt.get_position();
        if receipt.kind == TransactionKind::Release {
            return Err(ClientError::Config(format!("{position} is a release, which has no body")));
        }
        let attempt = |node: RawClient| async move {
            Some(self.fetch_transaction(&node, position).await?.body)
                .filter(|body| body.compute_id(&self.get_chain_id()) == receipt.id)
                .ok_or_else(|| node.reject_response(format!("the transaction of {position} does not have its id")))
        };
        self.run_call(RequestKind::Download, attempt).await
    }

    /// The caller must compare its id with that of the receipt.
    pub(crate) async fn fetch_transaction(
        &self,
        node: &RawClient,
        position: ReceiptPosition,
    ) -> Result<Transaction, ClientError> {
        let request = self.fetch_receipt(node, position, true).await?.transaction;
        let transaction = request.and_then(|request| request.to_transaction().ok());
        transaction.ok_or_else(|| node.reject_response(format!("the answer for {position} has no transaction")))
    }

    async fn fetch_receipt(
        &self,
        node: &RawClient,
        position: ReceiptPosition,
        with_transaction: bool,
    ) -> Result<ProvedReceipt, ClientError> {
        let ReceiptPosition { height, index } = position;
        let header = self.fetch_header(node, height).await?;
        let path = format!("/v1/blocks/{height}/receipts/{index}?transaction={with_transaction}");
        let answer: ProvedReceipt = node.with_min_height(height).get_json(&path).await?;
        verify_receipt(&header, &answer.receipt, &answer.proof).map_err(|error| node.reject_response(error))?;
        if answer.receipt.index != index {
            return Err(node.reject_response(format!("the answer for {position} has index {}", answer.receipt.index)));
        }
        Ok(answer)
    }
}
