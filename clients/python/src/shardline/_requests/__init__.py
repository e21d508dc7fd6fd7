"""The requests that both APIs send, and the values in them."""
