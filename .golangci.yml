version: "2"
linters:
  default: standard
  enable: [depguard, errorlint, misspell, unconvert, wastedassign]
  settings:
    # Each layer lists the project's packages that it may import, as docs/internals/architecture.md
    # describes. Tests are exempt, because they may start whole clusters.
    depguard:
      rules:
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/protocol
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is in a higher layer}
        sys:
          files: ["**/internal/sys/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/sys
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is in a higher layer}
        core:
          files: ["**/internal/core/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/core
            - github.com/shardline/shardline/internal/protocol
            - github.com/shardline/shardline/internal/sys/durable
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is in a higher layer}
        client:
          files: ["**/internal/client/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/client
            - github.com/shardline/shardline/internal/protocol
            - github.com/shardline/shardline/internal/sys
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is in a higher layer}
        server:
          files: ["**/internal/server/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/server
            - github.com/shardline/shardline/internal/client
            - github.com/shardline/shardline/internal/core
            - github.com/shardline/shardline/internal/protocol
            - github.com/shardline/shardline/internal/sys
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is in a higher layer}
        tools:
          files: ["**/internal/tools/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/tools
            - github.com/shardline/shardline/internal/server
            - github.com/shardline/shardline/internal/client
            - github.com/shardline/shardline/internal/core
            - github.com/shardline/shardline/internal/protocol
            - github.com/shardline/shardline/internal/sys
          deny:
            - {pkg: github.com/shardline/shardline/internal, desc: it is in a higher layer}
        library:
          files: ["${base-path}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/client
            - github.com/shardline/shardline/internal/protocol
            - github.com/shardline/shardline/internal/sys
          deny:
            - {pkg: github.com/shardline/shardline, desc: it is not part of a client}
        # The gateway's rooms import its kernel and the shared rooms, and never each other.
        gateway-rooms:
          files: ["**/core/gateway/*/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/core/gateway/memory
            - github.com/shardline/shardline/internal/core/gateway/routing
            - github.com/shardline/shardline/internal/core/gateway/leases
            - github.com/shardline/shardline/internal/core/gateway/span
            - github.com/shardline/shardline/internal/core/gateway/kernel
            - github.com/shardline/shardline/internal/core/gateway/probes
            - github.com/shardline/shardline/internal/core/gateway/stock
            - github.com/shardline/shardline/internal/core/gateway/reads
            - github.com/shardline/shardline/internal/core/gateway/watchcursor
            - github.com/shardline/shardline/internal/core/gateway/outlook
            - github.com/shardline/shardline/internal/core/gateway/scout
          deny:
            - {pkg: github.com/shardline/shardline/internal/core/gateway, desc: only package gateway wires features together}
        gateway-kernel:
          files: ["**/core/gateway/kernel/*.go", "**/core/gateway/memory/*.go", "**/core/gateway/routing/*.go", "**/core/gateway/leases/*.go", "**/core/gateway/span/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/core/gateway/memory
            - github.com/shardline/shardline/internal/core/gateway/routing
            - github.com/shardline/shardline/internal/core/gateway/leases
            - github.com/shardline/shardline/internal/core/gateway/span
          deny:
            - {pkg: github.com/shardline/shardline/internal/core/gateway, desc: the kernel knows rooms only through interfaces}
        leader-features:
          files: ["**/core/shard/leader/*/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/core/shard/leader/kernel
            - github.com/shardline/shardline/internal/core/shard/leader/search
          deny:
            - {pkg: github.com/shardline/shardline/internal/core/shard/leader, desc: "ask for it in Needs, and wire that in leader/features.go"}
        request-path:
          files: ["**/core/gateway/**", "**/core/link/**", "**/core/shard/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: github.com/shardline/shardline/internal/core/cluster, desc: use topology instead}
        machine-features:
          files: ["**/core/shard/machine/*/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/shardline/shardline/internal/core/shard/machine/base
          deny:
            - {pkg: github.com/shardline/shardline/internal/core/shard/machine, desc: ask for an interface in wiring.go}
  exclusions:
    presets: [std-error-handling]
    rules:
      # The checker is an independent opinion, so its conditions are not reworded for style.
      - {path: internal/verify/checker/, linters: [staticcheck], text: "QF100[13]"}
formatters:
  enable: [gofmt]
