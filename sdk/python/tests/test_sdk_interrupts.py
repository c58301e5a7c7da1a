"""A signal handler can raise at any call or return of a calling thread. Later calls must still end."""

import sys
from collections.abc import Callable
from contextlib import suppress
from itertools import count

import pytest
from mock_network import Network

from isolation import start_call
from qledger import Settled


def interrupt_call(call: Callable[[], object], event_number: int) -> bool:
    """Raise KeyboardInterrupt at the event with this number, and return whether `call` reached it."""
    numbers = count()

    def handle_event(frame: object, event: str, argument: object) -> None:
        # The interpreter runs handlers when a Python function starts, and after a C function returns.
        if event in ("call", "c_return") and next(numbers) == event_number:
            raise KeyboardInterrupt

    # An interrupt in the `threading` module can surface as a RuntimeError.
    with suppress(KeyboardInterrupt, RuntimeError):
        sys.setprofile(handle_event)
        try:
            call()
        finally:
            sys.setprofile(None)
    return next(numbers) > event_number


@pytest.mark.bug(515)
def test_no_interrupt_hangs_a_later_call(network: Network) -> None:
    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    client = network.create_client(network.honest_handler)
    for event_number in count():
        is_interrupted = interrupt_call(lambda: client.submit_transaction(transaction), event_number)
        assert isinstance(start_call(client.submit_transaction, transaction).result(30), Settled)
        if not is_interrupted:
            break
    assert event_number > 20


@pytest.mark.bug(515)
def test_no_interrupt_keeps_the_survey_lock(network: Network) -> None:
    network.chain.append_block()
    client = network.create_client(network.honest_handler, timeout_s=10)
    session = client._components.session
    for event_number in range(60):
        session._survey_time = None
        interrupt_call(session.prepare_call, event_number)
        assert start_call(client.get_account, 0).result(30).height == 1
