# Runners and keepers
