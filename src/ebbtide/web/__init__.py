"""The live page that the controller serves, and the page that compares policies."""
