# Packet loss between nodes
