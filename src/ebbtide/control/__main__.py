from ebbtide.control.settings import Settings
from ebbtide.control.shell.server import serve
from ebbtide.service import run_service

run_service(Settings, serve)
