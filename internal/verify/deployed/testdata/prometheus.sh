# The case starts Prometheus itself, since it first needs a cluster's credentials.
source "$1"
