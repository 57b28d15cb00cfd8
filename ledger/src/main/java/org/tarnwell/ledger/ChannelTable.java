package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/** All channels of a ledger, in the order of their first use. */
final class ChannelTable {
  private final UndoLog undoLog;
  private final List<Channel> channels = new ArrayList<>();
  private final Map<Integer, Channel> channelsByPeer = new HashMap<>();
  private final IncrementalTree tree =
      new IncrementalTree(index -> Hashing.hashRecord(channels.get(index).getState()));

  ChannelTable(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  List<Channel> getChannels() {
    return channels;
  }

  /** Returns the channel for reading; for an unused peer, an initial one that is not stored. */
  Channel getChannel(int peer) {
    Channel channel = channelsByPeer.get(peer);
    return channel == null ? new Channel(-1, ChannelState.createInitial(peer), undoLog) : channel;
  }

  /** Returns the channel for writing until the next {@link #computeRoot}. */
  Channel editChannel(int peer) {
    Channel channel = channelsByPeer.get(peer);
    if (channel == null) {
      return appendChannel(ChannelState.createInitial(peer));
    }
    if (undoLog.markChanged(channel)) {
      ChannelState oldState = channel.getState();
      undoLog.addAction(
          () -> {
            channel.restoreState(oldState);
            tree.markDirty(channel.index);
          });
    }
    tree.markDirty(channel.index);
    return channel;
  }

  Channel appendChannel(ChannelState state) {
    Channel channel = new Channel(channels.size(), state, undoLog);
    undoLog.addAction(
        () -> {
          channelsByPeer.remove(channels.removeLast().peer);
          tree.removeLastLeaf();
        });
    channels.add(channel);
    channelsByPeer.put(channel.peer, channel);
    tree.markDirty(channel.index);
    return channel;
  }

  Hash computeRoot() {
    return tree.computeRoot();
  }
}
