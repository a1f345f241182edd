"""`python -m ebbtide.control SETTINGS.json`: runs one controller."""

from ebbtide.base.linux import use_one_heap
from ebbtide.base.service import run_service
from ebbtide.control.settings import StoredSettings
from ebbtide.control.shell.server import serve

use_one_heap()
run_service(StoredSettings, serve)
