//! Splits a request that exceeds the body limit of a node or its proxy (K13).

use futures_util::future::try_join_all;
use qledger_schema::ErrorCode;

use crate::ClientError;

/// Returns the results of `send` for all `items`, in order. After HTTP status 413 it sends both halves concurrently.
/// An item for which `is_linked` holds stays in one request with the next item.
pub(crate) async fn send_in_parts<'a, T, R, F: Future<Output = Result<Vec<R>, ClientError>>>(
    items: &'a [T],
    is_linked: fn(&T) -> bool,
    send: impl Fn(&'a [T]) -> F,
) -> Result<Vec<R>, ClientError> {
    let (mut ranges, mut results) = (vec![(0, items.len())], std::collections::BTreeMap::new());
    while !ranges.is_empty() {
        let mut requests = Vec::new();
        for (start, end) in ranges.drain(..) {
            let request = send(&items[start..end]);
            requests.push(async move {
                match request.await {
                    Err(error) if error.get_code() != Some(ErrorCode::BodyTooLarge) => Err(error),
                    result => Ok((start, end, result)),
                }
            });
        }
        for (start, end, result) in try_join_all(requests).await? {
            match result {
                Ok(part) => drop(results.insert(start, part)),
                Err(error) => {
                    let boundaries = (start + 1..end).filter(|index| !is_linked(&items[index - 1]));
                    let middle =
                        boundaries.min_by_key(|index| index.abs_diff(usize::midpoint(start, end))).ok_or(error)?;
                    ranges.extend([(start, middle), (middle, end)]);
                }
            }
        }
    }
    Ok(results.into_values().flatten().collect())
}
