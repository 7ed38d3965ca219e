"""Full SDK devices, through the Python binding, and the checks of what their histories show."""
