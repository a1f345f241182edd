# Spot notices
