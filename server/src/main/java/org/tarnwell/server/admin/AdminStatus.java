package org.tarnwell.server.admin;

import java.util.List;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.storage.DiskUsage;

/**
 * The body of a node's {@code /admin/v1/status}: its {@link NodeStatus}, and what its host
 * observes.
 *
 * @param problems one sentence for each condition that needs the operator, with its fix
 */
public record AdminStatus(
    int operator,
    long chainHeight,
    List<NodeStatus.ReplicaStatus> replicas,
    List<String> problems,
    DiskUsage disk) {}
