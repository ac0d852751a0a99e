# One layout
