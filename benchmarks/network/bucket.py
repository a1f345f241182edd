"""Just enough of S3, in memory and with no access control, for a private network of namespaces.

Three Garage nodes would take the job's cores, and keep every deleted checkpoint on this one disk for ten minutes.
"""

import re
import sys
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web

from ebbtide.transport.identity import Identity, server_context

PORT = 9000
STAMP = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 1970 00:00:00 GMT"}

objects: dict[str, list[bytes]] = {}
uploads: dict[str, dict[int, list[bytes]]] = {}


def xml(root: str, body: str) -> web.Response:
    return web.Response(text=f"<{root}>{body}</{root}>")


async def on_bucket(request: web.Request) -> web.Response:
    if request.method == "POST":
        keys = re.findall("<Key>(.*?)</Key>", await request.text())
        for key in keys:
            objects.pop(key, None)
        return xml("DeleteResult", "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys))
    entry = "<Contents><Key>{}</Key><Size>0</Size><LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
    keys = [key for key in objects if key.startswith(request.query["prefix"])]
    return xml("ListBucketResult", "".join(map(entry.format, keys)))


async def on_write(request: web.Request) -> web.Response:
    key, query = request.match_info["key"], request.query
    chunks = [chunk async for chunk in request.content.iter_any()]
    if "uploads" in query:
        uploads[key] = {}
        return xml("InitiateMultipartUploadResult", "<UploadId>0</UploadId>")
    if "partNumber" in query:
        uploads[key][int(query["partNumber"])] = chunks
    elif "uploadId" in query:
        objects[key] = [chunk for _, part in sorted(uploads.pop(key).items()) for chunk in part]
        return xml("CompleteMultipartUploadResult", "<ETag>0</ETag>")
    else:
        objects[key] = chunks
    return web.Response(headers=STAMP)


async def on_read(request: web.Request) -> web.Response:
    if (chunks := objects.get(request.match_info["key"])) is None:
        return web.Response(status=404, text="<Error><Code>NoSuchKey</Code></Error>")
    chunks[:] = [whole := b"".join(chunks)]
    if "Range" not in request.headers:
        return web.Response(body=whole, headers=STAMP)
    start, stop, _ = request.http_range.indices(len(whole))
    headers = {**STAMP, "Content-Range": f"bytes {start}-{stop - 1}/{len(whole)}"}
    return web.Response(status=206, body=whole[start:stop], headers=headers)


if __name__ == "__main__":
    app = web.Application(handler_args={"read_bufsize": 1 << 20})
    app.router.add_route("*", "/{bucket}", on_bucket)
    app.router.add_get("/{bucket}/{key:.+}", on_read)
    app.router.add_put("/{bucket}/{key:.+}", on_write)
    app.router.add_post("/{bucket}/{key:.+}", on_write)
    identity = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=Identity)
    web.run_app(app, port=PORT, ssl_context=server_context(identity), print=None, loop=uvloop.new_event_loop())
