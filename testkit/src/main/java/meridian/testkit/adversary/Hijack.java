package meridian.testkit.adversary;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.port.Receiver;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.replica.port.Platform;
import org.jspecify.annotations.Nullable;

/// Takes over one life of one node from outside, by wrapping its platform, its signature scheme and its receiver. The
/// node is honest until it is given an adversary.
public final class Hijack {
    private final String name;
    private final Roster roster;
    private final SigningDomain domain;
    private final List<Signer> signers = new CopyOnWriteArrayList<>();
    private volatile @Nullable Platform platform;
    private volatile @Nullable Grip grip;

    public Hijack(String name, Genesis genesis, SignatureScheme scheme) {
        this.name = name;
        this.roster = genesis.roster();
        this.domain = genesis.domain(scheme);
    }

    /// Null makes the node honest again. The platform must have been wrapped.
    public void become(@Nullable Adversary adversary) {
        Grip next = adversary == null ? null : new Grip(adversary, requireNonNull(platform));
        grip = next;
        if (next != null) next.start();
    }

    public Platform wrap(Platform honest) {
        platform = honest;
        return new Rerouted(honest, new Network() {
            @Override
            public List<Peer.Node> knownNodes() {
                return honest.network().knownNodes();
            }

            @Override
            public void send(Peer to, Message message) {
                broadcast(List.of(to), message);
            }

            @Override
            public void broadcast(Collection<? extends Peer> to, Message message) {
                Grip hostile = grip;
                if (hostile == null) honest.network().broadcast(to, message);
                else to.forEach(peer -> hostile.outgoing(peer, message));
            }
        });
    }

    /// Keeps a copy of each key that the replica loads.
    public SignatureScheme wrap(SignatureScheme honest) {
        return new SignatureScheme() {
            @Override
            public Signer signer(byte[] seed) {
                Signer signer = honest.signer(seed);
                signers.addFirst(signer);
                return signer;
            }

            @Override
            public boolean isValidKey(PublicKey key) {
                return honest.isValidKey(key);
            }

            @Override
            public boolean verify(PublicKey key, byte[] message, Signature signature) {
                return honest.verify(key, message, signature);
            }
        };
    }

    public Receiver wrap(Receiver honest) {
        return new Receiver() {
            @Override
            public void receive(Peer from, Message message) {
                Grip hostile = grip;
                if (hostile == null || hostile.admits(from, message)) honest.receive(from, message);
            }

            @Override
            public boolean accepts(Peer from, Class<? extends Message> kind) {
                return honest.accepts(from, kind);
            }

            @Override
            public boolean wants(Peer from, Lane lane) {
                return honest.wants(from, lane);
            }

            @Override
            public boolean isUrgent(Peer from, Lane lane) {
                return honest.isUrgent(from, lane);
            }

            @Override
            public void connected(Peer peer) {
                honest.connected(peer);
            }

            @Override
            public void disconnected(Peer peer) {
                honest.disconnected(peer);
            }

            @Override
            public void refused(Peer peer) {
                honest.refused(peer);
            }
        };
    }

    private final class Grip implements Hands {
        private final Adversary adversary;
        private final Network network;
        private final Loop loop;
        private final Map<Long, Signer> signerByEpoch = new HashMap<>();

        Grip(Adversary adversary, Platform honest) {
            this.adversary = adversary;
            this.network = honest.network();
            this.loop = honest.loop("adversary");
        }

        synchronized void start() {
            adversary.start(this);
        }

        synchronized void outgoing(Peer to, Message message) {
            adversary.outgoing(to, message, this);
        }

        synchronized boolean admits(Peer from, Message message) {
            return adversary.admits(from, message, this);
        }

        private synchronized void run(Runnable task) {
            task.run();
        }

        @Override
        public String name() {
            return name;
        }

        @Override
        public Roster roster() {
            return roster;
        }

        @Override
        public SigningDomain domain() {
            return domain;
        }

        @Override
        public void send(Peer to, Message message) {
            network.send(to, message);
        }

        @Override
        public <S extends Statement> Signed<S> sign(SigningDomain ledger, Signed<?> own, S statement) {
            Signer signer = signerByEpoch.computeIfAbsent(own.statement().epoch(), _ -> signerOf(own));
            return new Signed<>(statement, own.seat(), ledger.sign(signer, statement));
        }

        private Signer signerOf(Signed<?> own) {
            return signers.stream()
                    .filter(signer -> domain.verify(signer.key(), own.statement(), own.signature()))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(name + " did not sign " + own));
        }

        @Override
        public void after(Duration delay, Runnable task) {
            loop.after(delay, () -> run(task));
        }

        @Override
        public void every(Duration pause, Runnable task) {
            after(pause, () -> {
                if (!equals(grip)) return;
                task.run();
                every(pause, task);
            });
        }
    }
}
