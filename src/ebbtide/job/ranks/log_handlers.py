"""Makes the `logging` objects of a later hook again, and has a handler go on in the file that it had begun."""

import logging
import os
import socket
from typing import Any

from ebbtide.job.ranks import objects

_SAVED = (logging.Handler, logging.Formatter, logging.Filter, logging.LogRecord, logging.LoggerAdapter)


def recipe(resource: Any) -> tuple[Any, ...] | None:
    """Its attributes are saved as any object's are. A handler that lacks its socket connects again."""
    cls: Any = type(resource)
    if not isinstance(resource, (*_SAVED, logging.PercentStyle)) or not objects.is_plain(cls):
        return None
    attributes = {name: None if isinstance(one, socket.socket) else one for name, one in vars(resource).items()}
    if isinstance(resource, logging.Handler):
        del attributes["lock"]
    if isinstance(resource, logging.FileHandler):
        attributes["stream"] = has_begun(resource)
    return _empty, (cls,), attributes, None, None, _fill


def _empty(cls: Any) -> Any:
    made = cls.__new__(cls)
    if isinstance(made, logging.Handler):
        logging.Handler.__init__(made)
    return made


def _fill(made: Any, attributes: dict[str, Any]) -> None:
    vars(made).update(attributes)
    if isinstance(made, logging.FileHandler):
        vars(made)["stream"] = None
        if attributes["stream"]:
            go_on(made)


def has_begun(handler: Any) -> bool:
    return isinstance(handler, logging.FileHandler) and handler.stream is not None


def go_on(handler: Any) -> None:
    """Opens its file, if it has put that off. It would otherwise empty the file at its next record."""
    if isinstance(handler, logging.FileHandler) and not has_begun(handler):
        mode, handler.mode = handler.mode, handler.mode.replace("w", "a").replace("x", "a")
        os.makedirs(os.path.dirname(handler.baseFilename), exist_ok=True)
        handler.stream, handler.mode = handler._open(), mode
        getattr(handler, "_statstream", lambda: None)()  # by which a `WatchedFileHandler` knows its file
