//! Compares the memory that the chain's limits need with that of the machine and the node's cgroups.

use std::fs::read_to_string;
use std::path::Path;

use qledger_quorum::plan_cross_checks;
use qledger_types::{Genesis, Membership, ORDER_RULE_VERSION, PublicKey};

use crate::Config;

/// Block buffers, queues and the index of the newest heights, beside the caches of `[storage]`.
const NODE_BASE_BYTES: u64 = 768 << 20;
const EXECUTOR_BASE_BYTES: u64 = 256 << 20;

/// The figures of `docs/operating/operator-guide.md#memory`. Those of the node include its mapped accounts.
struct ItemBytes {
    per_account: u64,
    per_hash: u64,
}

const NODE_BYTES: ItemBytes = ItemBytes { per_account: 61, per_hash: 22 };
const PARTIAL_EXECUTOR_BYTES: ItemBytes = ItemBytes { per_account: 1, per_hash: 27 };
/// Before rule version 4 an executor holds every account, and two windows.
const FULL_EXECUTOR_BYTES: ItemBytes = ItemBytes { per_account: 57, per_hash: 76 };

/// Returns a warning if the node cannot hold a full window. The limits are those of its newest checkpoint, or of `genesis`.
pub fn check_memory(config: &Config, genesis: &Genesis, key: Option<PublicKey>) -> Option<String> {
    let (membership, account_count) = qledger_storage::read_newest_checkpoint(&config.data_dir).map_or_else(
        || (genesis.build_membership().into(), genesis.account_count),
        |(head, layout)| (head.tip.registry.membership.clone(), layout.account_count),
    );
    let count_executors = |id| {
        1 + if config.replica.warm_cross_checks { plan_cross_checks(&membership, id).warm_count as u64 } else { 0 }
    };
    let executor_count = key.and_then(|key| membership.find_by_key(&key)).map_or(0, count_executors);
    let cache_bytes = config.storage.block_cache_bytes.saturating_add(config.storage.batch_cache_bytes);
    describe_shortage(&membership, account_count, executor_count, cache_bytes, find_memory_limit(Path::new("/"))?)
}

fn describe_shortage(
    membership: &Membership,
    account_count: u64,
    executor_count: u64,
    cache_bytes: u64,
    (limit_bytes, limit_source): (u64, String),
) -> Option<String> {
    let is_partial = membership.get_rule_version() >= ORDER_RULE_VERSION;
    let executor = if is_partial { PARTIAL_EXECUTOR_BYTES } else { FULL_EXECUTOR_BYTES };
    let window_limit = membership.rules.as_ref().map_or(0, |rules| rules.window_limit);
    let parts = [
        account_count.saturating_mul(NODE_BYTES.per_account + executor_count * executor.per_account),
        window_limit.saturating_mul(NODE_BYTES.per_hash + executor_count * executor.per_hash),
        cache_bytes.saturating_add(NODE_BASE_BYTES + executor_count * EXECUTOR_BASE_BYTES),
    ];
    let required_bytes = parts.into_iter().fold(0, u64::saturating_add);
    let format_size = |byte_count: u64| format!("{:.1} GiB", byte_count as f64 / f64::from(1 << 30));
    let [accounts, window, buffers] = parts.map(format_size);
    (required_bytes > limit_bytes).then(|| {
        format!(
            "the chain's limits need {} of memory with {executor_count} executors, but {limit_source} allows {}: {accounts} \
             for {account_count} accounts, {window} for window_limit {window_limit}, and {buffers} for caches and buffers. \
             Under sustained load the node can run out of memory; see docs/operating/operator-guide.md#memory",
            format_size(required_bytes),
            format_size(limit_bytes),
        )
    })
}

/// The lowest of the machine's memory and the limits of this process's cgroup and its ancestors, with its source.
/// `root` holds `proc` and `sys`.
fn find_memory_limit(root: &Path) -> Option<(u64, String)> {
    let information = read_to_string(root.join("proc/meminfo")).unwrap_or_default();
    let total_kib = information.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"));
    let total_kib = total_kib.and_then(|text| text.trim().parse::<u64>().ok());
    let mut limits = Vec::from_iter(total_kib.map(|kib| (kib << 10, "the machine".to_owned())));
    for line in read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let [_, controllers, group] = Vec::from_iter(line.splitn(3, ':'))[..] else { continue };
        let (mount, file_names) = match controllers {
            "" => ("sys/fs/cgroup", &["memory.max", "memory.high"][..]),
            _ if controllers.split(',').any(|name| name == "memory") => {
                ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..])
            }
            _ => continue,
        };
        // A container may mount only its own cgroup, which then has the path of the last ancestor.
        for ancestor in Path::new(group.trim_start_matches('/')).ancestors() {
            for path in file_names.iter().map(|name| root.join(mount).join(ancestor).join(name)) {
                let limit = read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
                limits.extend(limit.map(|byte_count| (byte_count, path.display().to_string())));
            }
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use qledger_types::testing::{DEFAULT_STAKES, build_genesis};
    use qledger_types::{Hash, Rules};

    use super::*;

    fn find_limit_in(files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (name, content) in [("proc/meminfo", "MemTotal:       8000 kB\nMemFree: 1 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, content).unwrap();
        }
        find_memory_limit(root.path()).map(|(byte_count, _)| byte_count)
    }

    #[test]
    fn limit_is_the_lowest_of_the_machine_and_every_ancestor_cgroup() {
        assert_eq!(find_limit_in(&[]), Some(8_192_000));
        assert_eq!(find_limit_in(&[("proc/meminfo", "")]), None);
        let version_2 = [
            ("proc/self/cgroup", "0::/system.slice/qledger.service\n"),
            ("sys/fs/cgroup/system.slice/qledger.service/memory.max", "max\n"),
            ("sys/fs/cgroup/system.slice/memory.max", "5000\n"),
            ("sys/fs/cgroup/other.slice/memory.max", "1\n"),
        ];
        assert_eq!(find_limit_in(&version_2), Some(5000));
        let group = ("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/id\n0::/\n");
        for (limit, expected) in [("7000\n", 7000), ("9223372036854771712\n", 8_192_000)] {
            assert_eq!(find_limit_in(&[group, ("sys/fs/cgroup/memory/memory.limit_in_bytes", limit)]), Some(expected));
        }
    }

    #[test]
    fn default_limits_with_400_million_accounts_fit_32_gib_but_not_24() {
        let mut membership = build_genesis(&DEFAULT_STAKES, Hash::ZERO, 1).build_membership();
        membership.rules = Some(Rules::default());
        let describe = |gib: u64| describe_shortage(&membership, 400_000_000, 2, 320 << 20, (gib << 30, "X".into()));
        assert_eq!(describe(32), None);
        let expected = "the chain's limits need 29.8 GiB of memory with 2 executors, but X allows 24.0 GiB: 23.5 GiB for \
                        400000000 accounts, 4.8 GiB for window_limit 67108864, and 1.6 GiB for caches and buffers.";
        assert!(describe(24).unwrap().starts_with(expected), "{:?}", describe(24));
    }
}
