"""`ebbtide demo`: real solvers on a real cluster, first under the default policy and then at fixed size."""
