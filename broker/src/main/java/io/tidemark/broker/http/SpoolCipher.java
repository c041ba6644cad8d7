package io.tidemark.broker.http;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The key of one temporary file. It stays in memory, so no disk has a document that a purge has erased during its transfer. Thread-safe. */
final class SpoolCipher {
    private static final int BLOCK_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final SecretKey key;

    SpoolCipher() {
        byte[] bytes = new byte[BLOCK_BYTES];
        RANDOM.nextBytes(bytes);
        key = new SecretKeySpec(bytes, "AES");
    }

    /** Encrypts or decrypts the bytes that are at {@code fileOffset} of the file. Each offset may be encrypted only once. */
    byte[] transformBytes(long fileOffset, byte[] bytes, int offset, int length) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
        byte[] counter = ByteBuffer.allocate(BLOCK_BYTES)
                .putLong(Long.BYTES, fileOffset / BLOCK_BYTES)
                .array();
        cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
        var _ = cipher.update(new byte[(int) (fileOffset % BLOCK_BYTES)]);
        return cipher.doFinal(bytes, offset, length);
    }
}
