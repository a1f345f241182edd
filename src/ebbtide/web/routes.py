"""Serves the live page. Its files hold no data, so they need no token; the page sends one with each call to the API."""

from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
_HEADERS = {
    # Should a job's text ever reach the page as markup, the browser would still run and fetch nothing for it.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
_FILES = {
    "/" if file.name == "index.html" else f"/{folder}/{file.name}": file
    for folder in ("static", "static/vendor")
    for file in files("ebbtide.web").joinpath(folder).iterdir()
    if PurePath(file.name).suffix in _TYPES
}

PUBLIC_PATHS = frozenset(_FILES)


async def _serve(request: web.Request) -> web.Response:
    file = _FILES[request.path]
    kind = _TYPES[PurePath(file.name).suffix]
    return web.Response(body=file.read_bytes(), content_type=kind, charset="utf-8", headers=_HEADERS)


def add_routes(app: web.Application) -> None:
    app.add_routes(web.get(path, _serve) for path in _FILES)
