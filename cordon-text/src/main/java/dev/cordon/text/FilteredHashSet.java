package dev.cordon.text;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Locale;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of {@link HashSet} in job code. A set that is only read gets a {@link KeyFilter}. A large set that
 * only receives strings keeps the later ones in a {@link StringTable}, with no node for each; before any other
 * operation they move to the superclass in their order, which gives the same iteration order. As with the superclass,
 * threads may share a set that none of them modifies.
 */
@SuppressWarnings("serial")
public final class FilteredHashSet<E> extends HashSet<E> {
    private static final int TABLE_THRESHOLD = 12;

    // The superclass's constructor calls add, so no field may have an initializer.
    private @Nullable KeyFilter filter;
    /** Updated without synchronization: a lost update only delays the filter. */
    private int lookupCount;
    /** While it is set, it holds all elements, and the superclass only the first ones. */
    private volatile @Nullable StringTable table;

    private volatile boolean mayCreateTable;
    /** While it is set, it stands for all elements. Any operation but {@link #size} first adds them, in order. */
    private volatile @Nullable PendingTokens pending;

    private record PendingTokens(Tokens tokens, boolean lowersCase) {}

    public FilteredHashSet() {
        mayCreateTable = true;
    }

    public FilteredHashSet(int capacity) {
        super(capacity);
    }

    public FilteredHashSet(int capacity, float loadFactor) {
        super(capacity, loadFactor);
    }

    public FilteredHashSet(Collection<? extends E> elements) {
        super(elements);
    }

    @Override
    public boolean add(E element) {
        if (filter != null) {
            filter = null;
        }
        lookupCount = 0;
        if (pending != null) {
            addPendingTokens();
        }
        return addElement(element);
    }

    @Override
    public boolean contains(@Nullable Object element) {
        KeyFilter known = filter;
        if (known != null && known.excludes(element)) {
            return false;
        }
        if (pending != null) {
            addPendingTokens();
        }
        if (known == null && KeyFilter.isDue(++lookupCount, size())) {
            filter = new KeyFilter(this);
        }
        if (table instanceof StringTable strings && element instanceof String string) {
            return strings.contains(string);
        }
        flushTable();
        return super.contains(element);
    }

    @Override
    public int size() {
        if (pending != null) {
            return countPendingTokens();
        }
        return table instanceof StringTable strings ? strings.getSize() : super.size();
    }

    @Override
    public boolean isEmpty() {
        return size() == 0;
    }

    @Override
    public boolean remove(@Nullable Object element) {
        flushTable();
        return super.remove(element);
    }

    @Override
    public void clear() {
        flushTable();
        super.clear();
    }

    @Override
    public Iterator<E> iterator() {
        flushTable();
        return super.iterator();
    }

    @Override
    public Spliterator<E> spliterator() {
        flushTable();
        return super.spliterator();
    }

    @Override
    public Object[] toArray() {
        flushTable();
        return super.toArray();
    }

    @Override
    public <T> T[] toArray(T[] array) {
        flushTable();
        return super.toArray(array);
    }

    @Override
    public Object clone() {
        flushTable();
        return super.clone();
    }

    /** Returns null unless the keys have not changed for many lookups. */
    @Nullable
    KeyFilter findFilter() {
        return filter;
    }

    /** Makes {@code tokens}, which are ASCII, the elements of a new set. Returns false, with no effect, for any other set. */
    boolean tryAddLazily(Tokens tokens, boolean lowersCase) {
        if (!mayCreateTable || pending != null || super.size() > 0) {
            return false;
        }
        filter = null;
        lookupCount = 0;
        pending = new PendingTokens(tokens, lowersCase);
        return true;
    }

    @SuppressWarnings("unchecked")
    private synchronized void addPendingTokens() {
        if (pending instanceof PendingTokens(Tokens tokens, boolean lowersCase)) {
            for (String token : tokens) {
                addElement((E) (lowersCase ? token.toLowerCase(Locale.ROOT) : token));
            }
            pending = null;
        }
    }

    private synchronized int countPendingTokens() {
        return pending instanceof PendingTokens(Tokens tokens, boolean lowersCase)
                ? tokens.countDistinct(lowersCase)
                : size();
    }

    private boolean addElement(E element) {
        StringTable strings = table;
        if (strings != null && element instanceof String string && strings.isUsable()) {
            return strings.add(string);
        }
        return addToSuperclass(element);
    }

    private boolean addToSuperclass(E element) {
        if (mayCreateTable && (table != null || !(element instanceof String))) {
            moveElements();
        }
        boolean isAdded = super.add(element);
        if (mayCreateTable && super.size() == TABLE_THRESHOLD) {
            StringTable strings = new StringTable();
            Arrays.stream(super.toArray()).forEach(first -> strings.add((String) first));
            table = strings;
        }
        return isAdded;
    }

    /** Also rules out a later table, since an iterator or a view of the superclass must see later insertions. */
    private void flushTable() {
        if (pending != null) {
            addPendingTokens();
        }
        if (mayCreateTable) {
            moveElements();
        }
    }

    @SuppressWarnings("unchecked")
    private synchronized void moveElements() {
        if (table instanceof StringTable strings) {
            for (int index = TABLE_THRESHOLD; index < strings.getSize(); index++) {
                super.add((E) strings.getString(index));
            }
        }
        table = null;
        mayCreateTable = false;
    }
}
