package meridian.testkit.simulation.search.liar;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// Composes a few blocks that are well formed, so that they get past the first checks. Taste decides where they stand,
/// and for each what it lists, its time, its successor and how it is shown.
final class Branches {
    private static final int LONGEST = 70;

    private enum Root {
        /// In the place of the newest block that a replica proposed.
        BESIDE_NEWEST,
        ON_NEWEST,
        /// On the last block composed, so that the liar leads by hand.
        ON_OWN,
        ON_OLDER
    }

    private enum Time {
        NOW,
        PARENT,
        AHEAD,
        BEHIND
    }

    private enum Successor {
        AS_HONEST,
        SELF,
        NEXT_SEAT,
        ANY_SEAT
    }

    private enum Showing {
        PROPOSED,
        FOUND_SIGNED,
        FOUND_UNSIGNED,
        HIDDEN
    }

    private final Notebook notebook;
    private final Keys keys;
    private final Remix remix;
    private final Hands hands;
    private final Taste censorship;
    private final List<Batch> ownBatches;

    Branches(Cabal cabal, Remix remix, Hands hands, Taste censorship) {
        this.notebook = cabal.notebook;
        this.keys = cabal.keys;
        this.ownBatches = cabal.ownBatches;
        this.remix = remix;
        this.hands = hands;
        this.censorship = censorship;
    }

    static boolean censors(Taste censorship, Batch batch) {
        return batch.bank() == censorship.pick("victim", List.of(0, 1, 1, 2, 2))
                || censorship.hasQuirk("bank " + batch.bank(), 0.3);
    }

    static boolean censorsActs(Taste censorship) {
        return censorship.likes("acts", 0.4);
    }

    /// The messages that show a new branch, lowest first.
    List<Message> compose(Taste taste) {
        if (notebook.proposed.isEmpty()) return List.of();
        BlockHeader newest = notebook.proposed.getLast();
        Root root =
                taste.likes("builds on the newest", 0.25) ? Root.ON_NEWEST : taste.pick("root", List.of(Root.values()));
        BlockHeader parent = parent(root, newest, taste.dice());
        int proposer =
                parent == null ? newest.descent().proposer() : parent.descent().successor();
        int seat = keys.seatOf(hands.name());
        if (seat < 0 || (proposer != seat && !taste.hasQuirk("usurps", 0.15))) return List.of();

        var messages = new ArrayList<Message>();
        if (root == Root.ON_NEWEST) show(newest, false, taste.about("base"), messages);
        long length = taste.hasQuirk("long", 0.1) ? taste.scale("length", 3, LONGEST) : taste.scale("length", 1, 2);
        for (long left = length; left > 0; left--) {
            Taste own = taste.about(left == 1 ? "tip" : "stem");
            BlockHeader block = block(parent, newest, seat, own);
            notebook.composed(block);
            show(block, left == 1, own, messages);
            if (!canHaveChild(block)) break;
            parent = block;
        }
        return messages;
    }

    /// Null for a block in the place of the newest.
    private @Nullable BlockHeader parent(Root root, BlockHeader newest, Dice dice) {
        BlockHeader own = notebook.composed.isEmpty() ? null : notebook.composed.getLast();
        BlockHeader parent = switch (root) {
            case BESIDE_NEWEST -> null;
            case ON_NEWEST -> newest;
            case ON_OWN -> own != null && continuesTurn(own, newest) ? own : null;
            case ON_OLDER -> Notebook.recent(notebook.proposed, dice);
        };
        return parent != null && canHaveChild(parent) ? parent : null;
    }

    private static boolean continuesTurn(BlockHeader own, BlockHeader newest) {
        return own.epoch() == newest.epoch()
                && own.view() == newest.view()
                && own.descent().proposer() == newest.descent().proposer();
    }

    private static boolean canHaveChild(BlockHeader block) {
        long most = Long.MAX_VALUE / 2;
        return block.height() < most
                && block.timeMillis() < most
                && block.descent().ancestors().size() < most;
    }

    private BlockHeader block(@Nullable BlockHeader parent, BlockHeader newest, int seat, Taste taste) {
        BlockHeader place = parent == null ? newest : ChainEnd.at(parent).child(0, List.of(), List.of());
        BlockHeader before = notebook.header(place.parent());
        long parentMillis = before == null ? newest.timeMillis() : before.timeMillis();
        long nowMillis = Math.max(parentMillis, Math.max(notebook.wallMillis, newest.timeMillis()));
        long timeMillis = switch (taste.pick(
                "time", List.of(Time.NOW, Time.NOW, Time.PARENT, Time.AHEAD, Time.AHEAD, Time.BEHIND))) {
            case NOW -> nowMillis;
            case PARENT -> parentMillis;
            case AHEAD -> Math.max(parentMillis, notebook.wallMillis + taste.scale("ahead", 500, 100_000_000));
            case BEHIND -> Math.max(0, parentMillis - taste.scale("behind", 1, 10_000));
        };
        Set<Object> listed = listedUpTo(before);
        Descent was = place.descent();
        var block = new BlockHeader(
                place.epoch(),
                place.view(),
                place.height(),
                place.parent(),
                timeMillis,
                batches(listed, taste.about("batches")),
                acts(listed, taste.about("acts")),
                new Descent(seat, successor(seat, newest, taste), was.ancestors(), was.lineage(), was.opening()));
        boolean moved = taste.hasQuirk("is moved", 0.12);
        return moved && remix.near(new FoundBlock(block, null), taste.about("moved")) instanceof FoundBlock found
                ? found.header()
                : block;
    }

    private int successor(int seat, BlockHeader newest, Taste taste) {
        int seats = hands.roster().committee().size();
        return switch (taste.hasQuirk("names a successor", 0.3)
                ? taste.pick("successor", List.of(Successor.values()))
                : Successor.SELF) {
            case AS_HONEST -> newest.descent().successor();
            case SELF -> seat;
            case NEXT_SEAT -> (seat + 1) % seats;
            case ANY_SEAT -> taste.dice().nextInt(seats + 1);
        };
    }

    /// The batches' hashes and the acts in a block and its ancestors, down to what is executed.
    private Set<Object> listedUpTo(@Nullable BlockHeader block) {
        var listed = new HashSet<>();
        BlockHeader at = block;
        for (int steps = 0; at != null && at.height() > notebook.executedHeight && steps < 2 * LONGEST; steps++) {
            listed.addAll(at.batches());
            listed.addAll(at.acts());
            at = notebook.header(at.parent());
        }
        return listed;
    }

    private List<Hash> batches(Set<Object> listed, Taste taste) {
        var batches = new ArrayList<Batch>();
        if (taste.likes("waiting", 0.85)) {
            boolean all = taste.likes("censored too", 0.8);
            notebook.unorderedBatches.stream()
                    .filter(batch -> !listed.contains(batch.hash()) && (all || !censors(censorship, batch)))
                    .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
                    .forEach(batches::add);
        }
        if (taste.likes("of its own bank", 0.5)) batches.addAll(ownBatches);
        if (taste.hasQuirk("old", 0.15)) addOld(notebook.batches, batches, taste);
        var hashes = new ArrayList<>(batches.stream().map(Batch::hash).toList());
        if (taste.hasQuirk("unknown", 0.15)) {
            for (long left = taste.scale("unknowns", 1, Limits.BLOCK_BATCHES); left > 0; left--)
                hashes.add(new Hash(taste.dice().nextLong(), 0, 0, 0));
        }
        if (taste.hasQuirk("shuffled", 0.1)) Collections.shuffle(hashes, taste.dice());
        return hashes.subList(0, Math.min(hashes.size(), Limits.BLOCK_BATCHES));
    }

    private List<Bytes> acts(Set<Object> listed, Taste taste) {
        var acts = new ArrayList<Bytes>();
        if (taste.likes("waiting", 0.85) && (taste.likes("censored too", 0.8) || !censorsActs(censorship)))
            notebook.unorderedActs.stream().filter(act -> !listed.contains(act)).forEach(acts::add);
        if (taste.hasQuirk("old", 0.15)) addOld(notebook.acts, acts, taste);
        if (taste.hasQuirk("junk", 0.15)) {
            var junk = new Bytes(new byte[(int) taste.scale("junk bytes", 1, Limits.ACT_BYTES)]);
            acts.addAll(Collections.nCopies((int) taste.scale("junk acts", 1, Limits.BLOCK_ACTS), junk));
        }
        return acts.subList(0, Math.min(acts.size(), Limits.BLOCK_ACTS));
    }

    private static <T> void addOld(List<T> seen, Collection<T> to, Taste taste) {
        for (long left = taste.scale("old ones", 1, 100); left > 0 && !seen.isEmpty(); left--)
            to.add(Notebook.recent(seen, taste.dice()));
    }

    /// Nobody asks for a branch whose tip is not proposed, so it mostly is.
    private void show(BlockHeader block, boolean isTip, Taste taste, List<Message> messages) {
        Signed<Vote> signed = keys.sign(block.descent().proposer(), block.vote(Vote.Kind.PROPOSE));
        Showing showing = isTip && taste.likes("is proposed", 0.7)
                ? Showing.PROPOSED
                : taste.pick("is", List.of(Showing.values()));
        if (showing == Showing.HIDDEN) return;
        if (signed == null || showing == Showing.FOUND_UNSIGNED) messages.add(new FoundBlock(block, null));
        else if (showing == Showing.FOUND_SIGNED) messages.add(new FoundBlock(block, signed.signature()));
        else messages.add(new Proposal(block, signed.signature()));
    }
}
