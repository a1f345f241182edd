"""`python -m ebbtide.cloud.simulated SETTINGS.json`"""

from ebbtide.cloud.simulated.server import serve
from ebbtide.cloud.simulated.settings import Settings
from ebbtide.service import run_service

run_service(Settings, serve)
