package meridian.gateway.iso;

import java.util.List;

/// All the messages of one file or request.
///
/// @param messages its pacs.008
/// @param unhandled those of any other type, which the status report rejects by name
public record Document(List<Message> messages, List<Unhandled> unhandled) {
    /// A message that this ledger does not act on, such as a recall.
    ///
    /// @param type such as `camt.056.001.08`
    public record Unhandled(String type, String id) {}
}
