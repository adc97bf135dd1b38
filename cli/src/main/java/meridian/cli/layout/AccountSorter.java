package meridian.cli.layout;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import meridian.cli.Progress;
import meridian.protocol.operation.AccountId;
import meridian.replica.ledger.OpeningBalances;
import org.jspecify.annotations.Nullable;

/// Sorts any number of accounts in bounded memory. Another thread sorts each full slice while the next is filled. The
/// slices wait on disk, and are merged at the end.
final class AccountSorter implements AutoCloseable {
    private final int sliceAccounts;
    private final ScratchFile slices;
    private final ScratchFile merged;
    private final List<OpeningBalances.Source> sorted = new ArrayList<>();
    private OpeningBalances.Builder slice = new OpeningBalances.Builder();
    private @Nullable CompletableFuture<OpeningBalances> sorting;
    private long count;

    AccountSorter(Path folder, int sliceAccounts) {
        this.sliceAccounts = sliceAccounts;
        this.slices = new ScratchFile(folder);
        this.merged = new ScratchFile(folder);
    }

    long count() {
        return count;
    }

    /// @throws OpeningBalances.RepeatedAccountException perhaps, if some account has been added twice
    void add(AccountId account, long balance) throws IOException {
        slice.add(account, balance);
        if (++count % sliceAccounts == 0) endSlice();
    }

    /// The result can be read until this is closed.
    ///
    /// @throws OpeningBalances.RepeatedAccountException if some account was added twice
    OpeningBalances finish() throws IOException {
        if (sorting == null) return slice.build();
        endSlice();
        storeSorted();
        var progress = new Progress();
        OpeningBalances.Source all = merged.append(out -> merge(out, progress));
        slices.close();
        return OpeningBalances.read(all);
    }

    private void merge(OutputStream out, Progress progress) throws IOException {
        OpeningBalances.merge(
                sorted, out, done -> progress.report(() -> "Sorted " + done + " of " + count + " accounts"));
    }

    private void endSlice() throws IOException {
        storeSorted();
        sorting = CompletableFuture.supplyAsync(slice::build);
        slice = new OpeningBalances.Builder();
    }

    private void storeSorted() throws IOException {
        if (sorting == null) return;
        try {
            sorted.add(slices.append(sorting.join()::writeTo));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public void close() throws IOException {
        slices.close();
        merged.close();
    }
}
