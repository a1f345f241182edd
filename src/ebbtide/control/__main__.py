from ebbtide.control.settings import StoredSettings
from ebbtide.control.shell.server import serve
from ebbtide.service import run_service

run_service(StoredSettings, serve)
