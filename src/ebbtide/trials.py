"""Switches for designs on trial, from the environment. A later commit removes them."""

import os


def switch(name: str, default: float = 0.0) -> float:
    return float(os.environ.get(f"X_{name}", default))
