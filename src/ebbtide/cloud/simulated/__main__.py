"""`python -m ebbtide.cloud.simulated SETTINGS.json`"""

from ebbtide.base.service import run_service
from ebbtide.cloud.simulated.server import serve
from ebbtide.cloud.simulated.settings import Settings

run_service(Settings, serve)
