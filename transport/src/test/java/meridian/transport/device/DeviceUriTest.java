package meridian.transport.device;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeviceUriTest {
    @Test
    void anyLabelOrPathSurvivesTheKeyFile() {
        var uri = new DeviceUri("Crédit; A+B?", "42", "a&b=100%\n", Path.of("/opt/an hsm.so"), Path.of("/run/pin&1"));

        assertEquals(uri, DeviceUri.parse(uri.toString()));
        assertTrue(uri.toString().matches("\\p{Graph}+"));
    }

    @ParameterizedTest
    @CsvSource({
        "token=a?module-path=/m&pin-source=/p, begins with pkcs11:",
        "pkcs11:token=a?module-path=/m&pin-value=secret, pin-source",
        "pkcs11:token=a?module-path=m.so&pin-source=/p, absolute path as module-path",
        "pkcs11:token=a?module-path=/m, absolute path as pin-source",
        "pkcs11:?module-path=/m&pin-source=/p, a token or a serial",
        "pkcs11:token=a;token=b?module-path=/m&pin-source=/p, twice",
        "pkcs11:token=a;slot-id=1?module-path=/m&pin-source=/p, in place of slot-id",
        "pkcs11:token=100%?module-path=/m&pin-source=/p, hexadecimal"
    })
    void aMistakeIsNamedAndNoPinIsRepeated(String text, String cause) {
        String message = String.valueOf(assertThrows(MalformedException.class, () -> DeviceUri.parse(text))
                .getMessage());

        assertTrue(message.contains(cause), message);
        assertFalse(message.contains("secret"));
    }
}
