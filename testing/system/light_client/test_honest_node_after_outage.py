"""An honest node that answers within 3 s must expose a history of former keys, also directly after its outage."""

import time

import pytest
from test_paused_client import network as network
from test_paused_client import start_balance_read

from cluster import finish_command
from proxies import start_http_proxy
from qledger import generate_reference
from regression import check_regression

LATENCY_S, OUTAGE_LATENCY_S = 0.5, 10


@pytest.mark.bug(1136)
@pytest.mark.extended("waits for the timeouts of an outage")
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize(("has_outage", "lying_count"), [(False, 1), (True, 1)])
def test_only_honest_node_is_awaited_after_an_outage(network, client_kind, has_outage, lying_count):
    cluster, responses, false_balance = network

    def forward_with_latency(_path, _body, forward):
        time.sleep(latency_s)
        return forward(1)

    urls = [
        start_http_proxy(cluster, lambda path, *_: responses.get(path.partition("?")[0])) for _ in range(lying_count)
    ]
    urls.append(start_http_proxy(cluster, forward_with_latency))
    machine, latency_s = generate_reference().hex, OUTAGE_LATENCY_S
    if has_outage:
        finish_command(start_balance_read(cluster, client_kind, urls, 30, machine))
    latency_s = LATENCY_S
    result = finish_command(start_balance_read(cluster, client_kind, urls, 30, machine))
    with check_regression():
        assert str(false_balance) not in result.stdout, result
