"""A rank whose pages are too many for one request to a keeper."""

from unittest import mock

import pytest

from ebbtide.copies.client import RemoteKeepers
from ebbtide.copies.keeper import KeeperError, Put

NAME_BYTES, PAGE_BYTES = 16, 4096


def offer_a_rank_of_17_gib():
    """Returns the line to the keeper, which breaks at the first write."""
    line = mock.Mock(**{"write.side_effect": OSError("it has broken")})
    keepers = RemoteKeepers(mock.Mock(), mock.Mock(**{"dial_stream.return_value": line}), "here")
    put = Put(None, 0, 1, None, bytes((17 << 30) // PAGE_BYTES * NAME_BYTES), b"")
    with pytest.raises(KeeperError):
        keepers.put("there", "127.0.0.1:1", put, lambda _: [])
    return line


def test_its_copy_fails_with_an_error_that_the_worker_survives():
    offer_a_rank_of_17_gib()
