"""A new batch must be paid while a listed node is down, although its sender's last entry is pruned."""

import re
from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import create_client, format_current_time, upgrade_rules
from cluster_payments import pay_rows
from proxies import TcpProxy, start_http_proxy

SENDERS = range(10, 30)
IDLE_ACCOUNTS = range(30, 33)
GENESIS_BALANCE = 1_000_000_000
UNKNOWN_ACCOUNT = 5000


@pytest.mark.bug(903)
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_new_batch_needs_no_pruned_entry(is_upgraded):
    with Cluster(f"--rule-version={2 if is_upgraded else 4}", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        cluster.start_network()
        if is_upgraded:
            upgrade_rules(cluster)
        cluster.run_command("transfer --from=1 --to=7 --amount=1")
        cluster.wait_for_pruning(cluster.get_height() + 3, 0, 1)
        flags, nodes = (
            f"--created-at={format_current_time()} --timeout=15",
            [0, 1, f"http://{cluster.reserve_address()}"],
        )
        status = pay_rows(cluster, "a", [(1, 7, 10)], flags, nodes=nodes)
        assert status == 0


@pytest.fixture(scope="module")
def pruned_network():
    """Yield a cluster and a height. Nodes 0 and 1 have pruned the one earlier entry of SENDERS and IDLE_ACCOUNTS."""
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, 0, 1)
        cluster.start_network()
        assert pay_rows(cluster, "setup", [(1, account, account) for account in [*SENDERS, *IDLE_ACCOUNTS]]) == 0
        cluster.wait_for_pruning(cluster.get_height() + 3, 0, 1)
        for index in 0, 1:
            cluster.restart_node(index, {"storage.checkpoint_interval": 60_000})
            cluster.wait_until_voting(index)
        height = cluster.get_height()
        cluster.wait_for_blocks(0, 10)
        for amount in 3, 4:
            cluster.run_command(f"transfer --from={SENDERS[1]} --to={SENDERS[2]} --amount={amount}")
        assert cluster.wait_for_answer(0, f"/v1/accounts/{SENDERS[0]}/statement").status == 410
        yield cluster, height


def start_counting_proxy(cluster, index):
    """Return its URL, and the number of downloads of receipts by height."""
    download_counts = Counter()

    def handle_request(path, body, forward):
        download_counts.update(map(int, re.findall(r"/blocks/(\d+)/receipts", path)))
        return forward(index)

    return start_http_proxy(cluster, handle_request), download_counts


def assert_past_balances(cluster, height, nodes, machine):
    client = create_client(cluster, nodes, machine, timeout_s=20)
    for account in SENDERS[:3]:
        assert client.cutoff.get_balance(account, height) == (GENESIS_BALANCE + account, 1)
        output = cluster.run_command(
            f"cutoff balance {account} --at={height} --timeout=20", nodes=nodes, machine=machine
        )
        assert f"balance {GENESIS_BALANCE + account}," in output


@pytest.mark.bug(903)
@pytest.mark.parametrize("fault", ["closed", "bad-gateway", "silent"])
def test_past_balance_is_proved_while_a_node_is_down(pruned_network, fault):
    cluster, height = pruned_network
    (silent_proxy := TcpProxy(cluster, cluster.api_addresses[1])).is_discarding = True
    url = {
        "closed": f"http://{cluster.reserve_address()}",
        "bad-gateway": start_http_proxy(cluster, lambda path, body, forward: (502, b"")),
        "silent": f"http://{silent_proxy.address}",
    }[fault]
    assert_past_balances(cluster, height, [0, url], fault)


@pytest.mark.bug(903)
def test_no_block_is_scanned_if_a_listed_node_has_the_entry(pruned_network):
    cluster, height = pruned_network
    urls, counts = zip(*(start_counting_proxy(cluster, index) for index in (0, 2)), strict=True)
    assert_past_balances(cluster, height, urls, "archive")
    assert [download_counts[height + 1] for download_counts in counts] == [0, 0]


@pytest.mark.bug(903)
def test_pay_downloads_no_earlier_block(pruned_network):
    cluster, height = pruned_network
    url, download_counts = start_counting_proxy(cluster, 0)
    rows = [(sender, 7, 10) for sender in SENDERS]
    assert pay_rows(cluster, "pay", rows, "--batch-id=senders", nodes=[url]) == 0
    assert not any(download_counts[height + offset] for offset in range(1, 10))


@pytest.mark.bug(903)
def test_sdk_downloads_each_block_once_for_all_accounts(pruned_network):
    cluster, height = pruned_network
    url, download_counts = start_counting_proxy(cluster, 0)
    client = create_client(cluster, [url], "sdk")
    for account in SENDERS:
        assert client.cutoff.get_balance(account, height) == (GENESIS_BALANCE + account, 1)
    assert download_counts[height + 1] == 1


@pytest.mark.bug(922)
def test_correction_names_pruned_accounts_while_a_node_is_down(pruned_network):
    cluster, _ = pruned_network
    first_sender, second_sender, recipient = IDLE_ACCOUNTS
    flags, nodes = "--batch-id=edit --timeout=15", [0, 1, f"http://{cluster.reserve_address()}"]
    rows = [(first_sender, 7, 10), (second_sender, UNKNOWN_ACCOUNT, 20)]
    assert pay_rows(cluster, "edit", rows, flags, nodes=[0, 2]) == 1
    assert pay_rows(cluster, "edit", [rows[0], (second_sender, recipient, 20)], flags, nodes=nodes) == 0
    assert cluster.get_balance(recipient) == GENESIS_BALANCE + recipient + 20
