package io.tidemark.index.vector.search;

public final class Tune {
    static double d(String n, double v) { return Double.parseDouble(System.getProperty(n, "" + v)); }
    static final double PRE = d("PRE", 0.9), SM = d("SM", 2.5), CC = d("CC", 150), ZF = d("ZF", 1.3), ZL = d("ZL", 1.7), L10 = d("L10", 1.8), L100 = d("L100", 1.3),
        PA = d("PA", 0.22), T0 = d("T0", 0.8), T1 = d("T1", 4), SS = d("SS", 0.12), PL = d("PL", 0.07);
    static final int FW = (int) d("FW", 32768), LW = (int) d("LW", 262144), LT = (int) d("LT", 2048), SR = (int) d("SR", 8), CL = (int) d("CL", 1 << 18);
    public static long scored, stripes, resolved, collected, scans, bands, deep;
    public static String report(double n) {
        String s = String.format("stripes %.0f coll %.0f res %.0f scored %.0f scans %.3f bands %.3f deep %.3f", stripes / n, collected / n, resolved / n, scored / n, scans / n, bands / n, deep / n);
        scored = stripes = resolved = collected = scans = bands = deep = 0;
        return s;
    }
}
