# The core scheduler
