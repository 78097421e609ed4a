# Waiting for an update while it is arriving
