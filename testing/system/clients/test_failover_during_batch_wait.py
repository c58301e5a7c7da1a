"""While one node waits for a block's batches, the SDK must download them from another one within `timeout_s`."""

import json
import re
import time
from dataclasses import replace
from functools import partial

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from qledger import Hold, QledgerError, Settled

BATCH_WAIT_S = 2
HISTORY_ERROR = {"error": {"code": "history_unavailable", "message": "this node does not store the transactions"}}


@pytest.mark.bug(1043)
def test_batch_wait_of_one_node_fails_no_sdk_call():
    download_indexes = []

    def delay_download(index, path, _, forward):
        """The first node that gets a download answers like an observer whose backfill has stalled."""
        if re.match(r"/v1/blocks/\d+/transactions", path):
            download_indexes.append(index)
            if index == download_indexes[0]:
                time.sleep(BATCH_WAIT_S)
                return 410, json.dumps(HISTORY_ERROR).encode()
        return forward(index)

    with Cluster() as cluster:
        cluster.start_network()
        sender = create_genesis_sender(cluster, 10)
        payment = sender.create_payment(Hold(2, 1))
        # Another deadline gives another transaction id, so the second client must download the body.
        first_client = create_client(cluster, [0], timeout_s=SETUP_TIMEOUT_S)
        outcome = first_client.send_payment(sender.key, replace(payment, deadline_ms=1 << 62))
        assert isinstance(outcome, Settled), outcome
        urls = [start_http_proxy(cluster, partial(delay_download, index)) for index in (0, 1)]
        try:
            outcome = create_client(cluster, urls, "b", timeout_s=BATCH_WAIT_S).send_payment(sender.key, payment)
        except QledgerError as error:
            outcome = error
        assert download_indexes and isinstance(outcome, Settled), (download_indexes, outcome)
