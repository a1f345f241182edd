"""The controller's decisions. `controller.Controller` is the way in."""
