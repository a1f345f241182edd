"""`python -m ebbtide.control SETTINGS.json [--accept-loss]`: runs one controller."""

import sys
from functools import partial

from ebbtide.base.linux import use_one_heap
from ebbtide.base.service import run_service
from ebbtide.control.settings import StoredSettings
from ebbtide.control.shell.server import serve

use_one_heap()
if accept_loss := sys.argv[2:] == ["--accept-loss"]:
    sys.argv.pop()
run_service(StoredSettings, partial(serve, accept_loss=accept_loss))
