"""Repeats a task's call to the checkpoint store until the store answers."""

import random
import time
from collections.abc import Callable
from typing import TypeVar

from ebbtide.base.trouble import Trouble
from ebbtide.runtime.store_calls import report_call
from ebbtide.store.blobs import BlobsError, StoreFullError
from ebbtide.transport.network import Network

FIRST_RETRY_S, LAST_RETRY_S = 0.2, 5.0

T = TypeVar("T")


def retry_until_answered(
    network: Network, call: Callable[[], T], on_trouble: Callable[[Trouble], None], waits_for_room: bool = True
) -> T:
    """Repeats a call to the store until it succeeds. `on_trouble` is called with the cause of each failure."""
    wait_s = FIRST_RETRY_S
    while True:
        try:
            answer = network.call_store(call)
        except BlobsError as error:
            if isinstance(error, StoreFullError) and not waits_for_room:
                raise
            on_trouble(error.trouble)
            report_call(None if isinstance(error, StoreFullError) else str(error))
        else:
            report_call(None)
            return answer
        time.sleep(wait_s * random.uniform(0.5, 1))  # or all of a job's workers would try again at the same moment
        wait_s = min(2 * wait_s, LAST_RETRY_S)
