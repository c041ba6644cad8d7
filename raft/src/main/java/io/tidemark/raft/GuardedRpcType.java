package io.tidemark.raft;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Installs {@link GuardedTransport} and {@link FollowerAppender}. Ratis instantiates it by class name. */
public final class GuardedRpcType implements RpcType {
    static final String TRANSPORT_PARAMETER = "tidemark.transport";

    @Override
    public String name() {
        return GuardedRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return Objects.requireNonNull(parameters.get(TRANSPORT_PARAMETER, GuardedTransport.class));
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
                return new FollowerAppender(division, state, follower);
            }

            @Override
            public RpcType getRpcType() {
                return GuardedRpcType.this;
            }
        };
    }
}
