# S8: replicas that waited for a copy stopped their group

A replica that waits at a takeover no longer counts as behind when another's state is confirmed. The case of a lost holder is still open.
