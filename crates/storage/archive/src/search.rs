//! Searches the indexes of many volumes, with a limit on the work of one request (AR8, AR11).

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, future, stream};
use qledger_storage::{Position, PositionQuery, Posting, decode_index_page, decode_position};
use qledger_types::Height;

use crate::format::{Volume, build_index_part_name};
use crate::history::{ArchivedHistory, MAX_CONCURRENT_REQUESTS, READ_TIMEOUT};
use crate::index_tree::{NodeReference, select_children};
use crate::search_cache::SearchProgress;
use crate::store::{ArchiveError, ArchiveResult, decode_object};

pub const MAX_SEARCHED_VOLUMES: usize = 4096;
/// A search returns what it has covered by then.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_CHILDREN: usize = 8;

/// Keeps the first `limit` of the `items` in each of `ranges`. Those of one range are adjacent.
fn truncate_ranges<T>(
    items: &mut Vec<T>,
    get_posting: impl Fn(&T) -> Posting,
    ranges: &[Range<Posting>],
    limit: usize,
) {
    let (mut last_index, mut count) = (0, 0);
    items.retain(|item| {
        let index = find_range(ranges, get_posting(item));
        (last_index, count) = (index, if index == last_index { count + 1 } else { 1 });
        count <= limit
    });
}

fn find_range(ranges: &[Range<Posting>], posting: Posting) -> usize {
    ranges.partition_point(|range| range.end <= posting)
}

impl ArchivedHistory {
    /// Returns the first `limit` postings of each of `ranges` below `node`.
    async fn search_node(
        &self,
        volume: &Volume,
        node: NodeReference,
        ranges: &[Range<Posting>],
        limit: usize,
    ) -> ArchiveResult<Vec<Posting>> {
        let name = build_index_part_name(&volume.segments, node.part_index);
        let bytes = self.read_cached(&name, Some(node.get_byte_range()), &node.hash).await?;
        let mut postings = Vec::new();
        if node.level == 0 {
            let page = decode_index_page(&bytes).ok_or(ArchiveError::Damaged(name))?;
            let find_index = |bound| page.partition_point(|posting| *posting < bound);
            postings.extend(ranges.iter().flat_map(|range| &page[find_index(range.start)..find_index(range.end)]));
        } else {
            let children = select_children(&decode_object::<Vec<_>>(&name, &bytes)?, ranges, limit);
            let mut results = stream::iter(children)
                .map(|(child, ranges)| Box::pin(self.search_node(volume, child, ranges, limit)))
                .buffered(if node.level == 1 || ranges.len() > 1 { MAX_CONCURRENT_CHILDREN } else { 1 });
            while (ranges.len() > 1 || postings.len() < limit)
                && let Some(result) = results.next().await
            {
                postings.extend(result?);
            }
        }
        truncate_ranges(&mut postings, |posting| *posting, ranges, limit);
        Ok(postings)
    }

    async fn search_volume(
        &self,
        volume: &Volume,
        ranges: &[Range<Posting>],
        limit: usize,
    ) -> ArchiveResult<Vec<(Posting, Position)>> {
        let Some(root) = volume.index_root else { return Ok(Vec::new()) };
        let postings = self.search_node(volume, root, ranges, limit).await?;
        Ok(postings
            .into_iter()
            .map(|posting| (posting, decode_position(posting, volume.get_heights().start)))
            .collect())
    }

    /// Returns `volumes` without those that precede a volume with one of `query.earlier_postings`. Each round probes
    /// `probe_count` evenly spaced volumes. A probe that finds nothing or fails excludes nothing.
    async fn skip_earlier_volumes<'a>(
        &self,
        mut volumes: &'a [&'a Volume],
        query: &PositionQuery,
        probe_count: usize,
        progress: &SearchProgress<'_>,
    ) -> &'a [&'a Volume] {
        let (ranges, mut window_length) = (std::slice::from_ref(&query.earlier_postings), volumes.len());
        while window_length >= probe_count && !query.earlier_postings.is_empty() {
            let step = window_length.div_ceil(probe_count);
            let probes = (step..window_length).step_by(step).map(|index| async move {
                Some((index, self.search_volume(volumes[index], ranges, 1).await.ok()?.first()?.0))
            });
            if let Some((index, posting)) = future::join_all(probes).await.into_iter().flatten().last() {
                volumes[..index].iter().for_each(|volume| progress.record_bound(volume, posting));
                volumes = &volumes[index..];
            }
            window_length = step.min(volumes.len());
        }
        volumes
    }

    pub(crate) fn search_ascending(&self, query: &PositionQuery) -> qledger_storage::Result<(Vec<Position>, bool)> {
        let (ranges, limit, mut positions) = (std::slice::from_ref(&query.postings), query.limit, Vec::new());
        let (catalog, progress) = (self.get_catalog(), self.searches.resume_search(ranges));
        let volumes: Vec<_> =
            catalog.get_volumes(&query.heights).iter().filter(|volume| !progress.is_excluded(volume)).collect();
        if volumes.is_empty() {
            return Ok((positions, true));
        }
        let max_volume_count = self.max_searched_volumes.load(Ordering::Relaxed);
        let (batch_size, deadline) = (max_volume_count.min(MAX_CONCURRENT_REQUESTS), Instant::now() + SEARCH_TIMEOUT);
        let result = self.run_read(READ_TIMEOUT, async {
            let volumes = self.skip_earlier_volumes(&volumes, query, batch_size, &progress).await;
            let searches = stream::iter(volumes.iter().take(max_volume_count));
            let mut results = searches.map(|volume| self.search_volume(volume, ranges, limit)).buffered(batch_size);
            for (index, volume) in volumes.iter().enumerate() {
                // The first batch ignores the deadline, so that every request makes progress.
                if index == max_volume_count || index >= batch_size && Instant::now() >= deadline {
                    return Ok(false);
                }
                let postings = results.next().await.expect("each volume has a search")?;
                if postings.len() < limit {
                    progress.record_bound(volume, postings.last().map_or(ranges[0].start, |(last, _)| last + 1));
                }
                let found = postings.into_iter().map(|(_, position)| position);
                positions.extend(found.filter(|position| query.heights.contains(&position.height)));
                if positions.len() >= limit {
                    return Ok(false);
                }
            }
            Ok(true)
        });
        positions.truncate(limit);
        match result {
            Err(error) if positions.is_empty() => Err(error),
            result => Ok((positions, result.unwrap_or(false))),
        }
    }

    pub(crate) fn search_descending(
        &self,
        ranges: &[Range<Posting>],
        heights: Range<Height>,
        limit: usize,
    ) -> (Vec<(Posting, Position)>, Height) {
        let (catalog, progress) = (self.get_catalog(), self.searches.resume_search(ranges));
        let volumes: Vec<_> =
            catalog.get_volumes(&heights).iter().rev().map(|volume| (volume, progress.is_excluded(volume))).collect();
        let (mut found, mut first_height) = (Vec::new(), heights.end);
        // An error leaves `first_height` above the volume that failed.
        _ = self.run_read(SEARCH_TIMEOUT, async {
            let remaining = volumes.iter().filter(|(_, is_excluded)| !is_excluded);
            let mut results = stream::iter(remaining.take(self.max_searched_volumes.load(Ordering::Relaxed)))
                .map(|(volume, _)| self.search_volume(volume, ranges, limit))
                .buffered(MAX_CONCURRENT_REQUESTS.div_ceil(ranges.len().max(1)));
            for (volume, is_excluded) in &volumes {
                if !is_excluded {
                    let Some(postings) = results.next().await.transpose()? else { break };
                    if postings.is_empty() {
                        progress.record_bound(volume, ranges.first().map_or(0, |range| range.start));
                    } else {
                        found.extend(postings);
                        found.sort_by_cached_key(|(posting, position)| (find_range(ranges, *posting), *position));
                        truncate_ranges(&mut found, |(posting, _)| *posting, ranges, limit);
                    }
                }
                if volume.get_heights().end >= first_height {
                    first_height = volume.get_heights().start;
                }
            }
            Ok(())
        });
        (found, first_height)
    }
}

#[cfg(test)]
mod tests {
    use qledger_types::Hash;

    use super::*;
    use crate::config::ArchiveConfig;
    use crate::format::ObjectReference;

    #[test]
    fn repeated_search_covers_seven_years_of_50_ms_blocks() {
        const VOLUME_COUNT: u64 = 67_415;
        let directory = tempfile::tempdir().unwrap();
        let config = ArchiveConfig { directory: Some(directory.path().into()), ..ArchiveConfig::default() };
        let archive = ArchivedHistory::open(&config, Hash::ZERO, directory.path()).unwrap();
        let compute_start = |index| index * config.volume_heights + 1;
        let volumes = (0..VOLUME_COUNT).map(|index| {
            let segments = ObjectReference::new(compute_start(index)..compute_start(index + 1), &[]);
            Volume { segments, index_parts: segments, index_root: None, is_released: true }
        });
        archive.update_catalog(|catalog| catalog.volumes = volumes.collect()).unwrap();
        let heights = 1..compute_start(VOLUME_COUNT);
        let query = PositionQuery { postings: 1..2, earlier_postings: 0..1, heights, limit: 1 };
        // The deadline can end a search after its first batch.
        let max_request_count = (VOLUME_COUNT as usize).div_ceil(MAX_CONCURRENT_REQUESTS);
        let request_count = (1..=max_request_count).find(|_| archive.search_ascending(&query).unwrap().1);
        assert!(request_count >= Some((VOLUME_COUNT as usize).div_ceil(MAX_SEARCHED_VOLUMES)), "{request_count:?}");
    }
}
