"""The connection to a cluster: dialling, framing, retries and failover."""
