# Syncing
