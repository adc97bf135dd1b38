package meridian.replica.archive;

import java.util.List;
import meridian.protocol.crypto.PublicKey;

/// Identity keys that a node has given up, and that may still have signed its list in the object store. A replaced key
/// may be a thief's, so the node believes one only until it has signed that list again.
public interface FormerKeys {
    FormerKeys NONE = new FormerKeys() {
        @Override
        public List<PublicKey> list() {
            return List.of();
        }

        @Override
        public void forget(PublicKey key) {}
    };

    List<PublicKey> list();

    void forget(PublicKey key);
}
