"""What a service logs of its event loop's errors."""

from unittest.mock import Mock

import pytest

from ebbtide.base.service import log_loop_error


@pytest.mark.parametrize(
    ("closing", "text", "traceback"),
    [(True, "the handler is closed", False), (False, "the handler is closed", True), (True, "a bug", True)],
)
def test_only_a_write_to_a_closed_connection_is_logged_without_a_traceback(closing, text, traceback):
    loop, transport = Mock(), Mock(is_closing=lambda: closing)
    log_loop_error(loop, {"message": "Fatal error", "transport": transport, "exception": RuntimeError(text)})
    assert loop.default_exception_handler.called == traceback
