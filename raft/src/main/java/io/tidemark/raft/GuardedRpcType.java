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
        GuardedTransport transport =
                Objects.requireNonNull(parameters.get(TRANSPORT_PARAMETER, GuardedTransport.class));
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return transport;
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
                return transport.createAppender(division, state, follower);
            }

            @Override
            public RpcType getRpcType() {
                return GuardedRpcType.this;
            }
        };
    }
}
