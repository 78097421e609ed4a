"""Records what clients send to real nodes and get back while those fail, and checks the record against the promises.

It uses only the command line and the HTTP API, and shares no code with the node. See docs/internals/scenarios.md.
"""
