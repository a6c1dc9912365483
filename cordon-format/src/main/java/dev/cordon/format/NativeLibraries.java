package dev.cordon.format;

import com.github.luben.zstd.util.Native;

/** The native code that blocks need. */
public final class NativeLibraries {
    private NativeLibraries() {}

    /** Call at a worker's start. Loading writes a file, and a failure at first use would last until the process ends. */
    public static void loadLibraries() {
        Native.load();
    }
}
