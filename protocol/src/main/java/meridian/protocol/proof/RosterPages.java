package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A roster's banks and nodes in pages, with the hash of each. A gateway names the pages that it has and is sent only
/// the others, so a node need remember no earlier roster. The roster that results is proven as a whole one is.
public final class RosterPages {
    private static final int PAGE = 32;

    /// What an asker has.
    public record Digest(List<Hash> banks, List<Hash> nodes) implements Writable {
        public static Digest read(Reader in) {
            return new Digest(
                    in.list(Roster.MAX_BANKS / PAGE, Hash::read), in.list(Roster.MAX_NODES / PAGE, Hash::read));
        }

        @Override
        public void write(Writer out) {
            out.list(banks).list(nodes);
        }
    }

    /// A roster in which the pages that the asker has are empty.
    public record Changes(List<List<Bank>> banks, List<List<Node>> nodes, Committee committee, Parameters parameters)
            implements Writable {
        /// The whole roster.
        ///
        /// @throws meridian.protocol.wire.MalformedException if they make no roster with that one
        public Roster appliedTo(Roster known) {
            List<Bank> allBanks = filled(banks, known.banks());
            List<Node> allNodes = filled(nodes, known.nodes());
            if (!allBanks.equals(known.banks())
                    || !allNodes.equals(known.nodes())
                    || !parameters.equals(known.parameters()))
                return new Roster(allBanks, allNodes, committee, parameters);
            // The gateways of one process then go on sharing its memory.
            return committee.equals(known.committee()) ? known : known.with(List.of(), committee);
        }

        public static Changes read(Reader in) {
            return new Changes(
                    in.list(Roster.MAX_BANKS / PAGE, page -> page.list(PAGE, Bank::read)),
                    in.list(Roster.MAX_NODES / PAGE, page -> page.list(PAGE, Node::read)),
                    Committee.read(in),
                    Parameters.read(in));
        }

        @Override
        public void write(Writer out) {
            out.list(banks, Writer::list)
                    .list(nodes, Writer::list)
                    .put(committee)
                    .put(parameters);
        }

        private static <T> List<T> filled(List<List<T>> pages, List<T> known) {
            List<List<T>> knownPages = pagesOf(known);
            var all = new ArrayList<T>();
            for (int i = 0; i < pages.size(); i++) {
                require(!pages.get(i).isEmpty() || i < knownPages.size(), "a page of the roster is missing");
                all.addAll(pages.get(i).isEmpty() ? knownPages.get(i) : pages.get(i));
            }
            return all;
        }
    }

    public static final RosterPages NONE = new RosterPages(List.of(), List.of(), new Digest(List.of(), List.of()));

    private final List<Bank> banks;
    private final List<Node> nodes;
    private final Digest digest;

    private RosterPages(List<Bank> banks, List<Node> nodes, Digest digest) {
        this.banks = banks;
        this.nodes = nodes;
        this.digest = digest;
    }

    /// The pages of another roster. Its banks or its nodes are hashed only if they differ from these.
    public RosterPages following(Roster roster) {
        return new RosterPages(
                roster.banks(),
                roster.nodes(),
                new Digest(
                        roster.banks().equals(banks) ? digest.banks : hashesOf(roster.banks()),
                        roster.nodes().equals(nodes) ? digest.nodes : hashesOf(roster.nodes())));
    }

    public Digest digest() {
        return digest;
    }

    /// About how many of a roster's banks and nodes an asker lacks, if these pages are of that roster or of one like
    /// it.
    public int entriesBeyond(Digest known, Roster roster) {
        return beyond(roster.banks().size(), digest.banks, known.banks)
                + beyond(roster.nodes().size(), digest.nodes, known.nodes);
    }

    private static int beyond(int entries, List<Hash> hashes, List<Hash> known) {
        long shared = IntStream.range(0, Math.min(hashes.size(), known.size()))
                .filter(page -> hashes.get(page).equals(known.get(page)))
                .count();
        return (int) Math.max(0, entries - shared * PAGE);
    }

    public Changes changesSince(Digest known, Committee committee, Parameters parameters) {
        return new Changes(
                lacking(banks, digest.banks, known.banks),
                lacking(nodes, digest.nodes, known.nodes),
                committee,
                parameters);
    }

    private static <T> List<List<T>> lacking(List<T> items, List<Hash> hashes, List<Hash> known) {
        var pages = new ArrayList<>(pagesOf(items));
        for (int i = 0; i < Math.min(hashes.size(), known.size()); i++) {
            if (hashes.get(i).equals(known.get(i))) pages.set(i, List.of());
        }
        return pages;
    }

    private static List<Hash> hashesOf(List<? extends Writable> items) {
        return pagesOf(items).stream()
                .map(page -> Sha256.of("roster-page/1", out -> out.list(page)))
                .toList();
    }

    private static <T> List<List<T>> pagesOf(List<T> items) {
        return IntStream.range(0, Math.ceilDiv(items.size(), PAGE))
                .mapToObj(page -> items.subList(page * PAGE, Math.min(items.size(), (page + 1) * PAGE)))
                .toList();
    }
}
