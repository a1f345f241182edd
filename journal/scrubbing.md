# Scrubbing
