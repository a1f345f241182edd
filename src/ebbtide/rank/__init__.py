"""What runs inside each rank of a Python job."""
