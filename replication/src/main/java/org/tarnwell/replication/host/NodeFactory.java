package org.tarnwell.replication.host;

/** Creates a node's state machine. Production passes {@code Node::new}; tests may wrap it. */
@FunctionalInterface
public interface NodeFactory {
  NodeEvents createNode(NodeSettings settings, Store store, NodeHost host);
}
