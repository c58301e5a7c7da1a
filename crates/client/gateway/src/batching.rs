//! Group commit: concurrent callers share one call of a function that takes a list.

use tokio::sync::{mpsc, oneshot};

use crate::error::{ErrorCode, GatewayError};

const MAX_QUEUED_CALLS: usize = 65_536;
const MAX_BATCH_CALLS: usize = 2048;

type Call<Input, Output> = (Vec<Input>, oneshot::Sender<Result<Vec<Output>, GatewayError>>);

pub struct Batcher<Input, Output>(mpsc::Sender<Call<Input, Output>>);

impl<Input: Send + 'static, Output: Send + 'static> Batcher<Input, Output> {
    /// `process_batch` returns one output for each input.
    pub fn start<F>(process_batch: impl Fn(Vec<Input>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Vec<Output>, GatewayError>> + Send,
    {
        let (sender, mut receiver) = mpsc::channel::<Call<Input, Output>>(MAX_QUEUED_CALLS);
        tokio::spawn(async move {
            let mut calls = Vec::new();
            while receiver.recv_many(&mut calls, MAX_BATCH_CALLS).await > 0 {
                let input_counts = Vec::from_iter(calls.iter().map(|(inputs, _)| inputs.len()));
                let inputs = calls.iter_mut().flat_map(|(inputs, _)| inputs.drain(..)).collect();
                let mut result = process_batch(inputs).await.map(Vec::into_iter);
                for ((_, reply), input_count) in calls.drain(..).zip(input_counts) {
                    let outputs = result.as_mut().map(|outputs| outputs.take(input_count).collect());
                    let _ = reply.send(outputs.map_err(|error| error.clone()));
                }
            }
        });
        Self(sender)
    }

    pub async fn process_inputs(&self, inputs: Vec<Input>) -> Result<Vec<Output>, GatewayError> {
        let build_error =
            || ErrorCode::Unavailable.build_error(format!("{MAX_QUEUED_CALLS} calls wait for the journal"));
        let (reply, receiver) = oneshot::channel();
        self.0.try_send((inputs, reply)).map_err(|_| build_error())?;
        receiver.await.map_err(|_| build_error())?
    }
}
