"""Creates nft rules.

Each node has its own group id, which nft copies to the conntrack mark of the connections that the node opens.
"""


def create_connection_rules(sources, targets, verdict="drop"):
    """Matches both directions of the connections that a source opened to a target."""
    return [
        f"meta l4proto tcp ct mark {source.group_id} ct original proto-dst {target.rpc_port} {verdict}"
        for source in sources
        for target in targets
        if source is not target
    ]


def create_packet_rules(sources, targets):
    """Matches the packets from a source to a target, whichever of them opened the connection."""
    return [
        rule
        for source in sources
        for target in targets
        if source is not target
        for rule in (
            f"ct mark {source.group_id} tcp dport {target.rpc_port} drop",
            f"ct mark {target.group_id} tcp sport {source.rpc_port} drop",
        )
    ]


def create_partition_rules(left, right, verdict="drop"):
    return create_connection_rules(left, right, verdict) + create_connection_rules(right, left, verdict)


def create_store_rules(sources, store_port, verdict="drop"):
    return [
        f"meta l4proto tcp ct mark {source.group_id} ct original proto-dst {store_port} {verdict}" for source in sources
    ]
