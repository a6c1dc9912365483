package dev.cordon.provision;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cordon.protocol.node.Role;

/** Where Cordon and its node directories are on each host, and the account that runs them. */
public record SystemdUnit(String installDirectory, String dataDirectory, String account) {
    // systemd would interpret spaces, quotes, % and $.
    private static final String PATH_PATTERN = "/[A-Za-z0-9._/-]+";

    public SystemdUnit {
        checkArgument(
                installDirectory.matches(PATH_PATTERN) && dataDirectory.matches(PATH_PATTERN),
                "install_directory and data_directory must be absolute paths of letters, digits and . _ -");
        checkArgument(account.matches("[a-z_][a-z0-9_-]*"), "account must be a lower-case account name");
    }

    static String getFileName(String nodeId) {
        return "cordon-" + nodeId + ".service";
    }

    String formatUnit(String nodeId, Role role) {
        // A trusted worker reads and writes the file: roots that its operator lists, wherever they are.
        String protection = role == Role.TRUSTED_WORKER
                ? "ProtectSystem=full"
                : "PrivateTmp=yes\nProtectHome=yes\nProtectSystem=strict";
        return """
                [Unit]
                Description=Cordon node %1$s
                Wants=network-online.target
                After=network-online.target
                StartLimitIntervalSec=0

                [Service]
                User=%4$s
                EnvironmentFile=-/etc/default/cordon-%1$s
                ExecStart=%2$s/bin/cordon-node %3$s/%1$s
                Restart=always
                RestartSec=2
                KillMode=mixed
                SuccessExitStatus=143
                LimitNOFILE=65536
                LimitCORE=0
                UMask=0077
                NoNewPrivileges=yes
                %5$s
                ReadWritePaths=%3$s/%1$s

                [Install]
                WantedBy=multi-user.target
                """.formatted(nodeId, installDirectory, dataDirectory, account, protection);
    }
}
