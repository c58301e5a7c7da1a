"""Converts a recorded conversation of rule version 4 to one with a partial state."""

from collections.abc import Sequence
from pathlib import Path
from random import Random

from .. import protocol
from ..executor import Executor
from ..partial import conversion
from ..partial.conversion import Exchange
from ..partial.mutations import list_invalid_requests
from .replay import Step


def convert_conversation(steps: Sequence[Step], random: Random) -> list[Step]:
    """Overwrites the conversation's checkpoint file. Returns no step if it has no request of version 4."""
    header_size, executor = protocol.FRAME_HEADER_LAYOUT.size, Executor()
    exchanges = [
        Exchange(step.note, step.request[0], step.request[header_size:], step.expected_reply) for step in steps
    ]
    if len(exchanges) < 2 or exchanges[1].reply is None:
        return []
    for exchange in exchanges[:2]:
        executor.handle_request(exchange.request_type, exchange.payload)
    if not (converted := conversion.convert_conversation(executor, exchanges[2:], random)):
        return []
    Path(exchanges[1].payload.decode()).write_bytes(converted.checkpoint)
    exchanges = [exchanges[0], exchanges[1]._replace(reply=converted.state_root), *converted.exchanges]
    if random.random() < 0.3:
        last_index = max(index for index, exchange in enumerate(exchanges) if exchange.payload)
        exchanges[last_index:] = [random.choice(list_invalid_requests(exchanges[last_index]))]
    return [
        Step(note, protocol.encode_frame(request_type, payload), reply, pipelined=random.random() < 0.3)
        for note, request_type, payload, reply in exchanges
    ]
