# The baseline on shared cores
