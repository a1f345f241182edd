# Bounded passes
