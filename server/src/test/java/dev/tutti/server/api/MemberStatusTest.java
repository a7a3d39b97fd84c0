package dev.tutti.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class MemberStatusTest {
    private static final String B18CC03_JSON = """
            {"address":"a","rack":"r","membership":"NORMAL","isUp":true,"ownership":1,"report":null}""";

    @Test
    void identifiesMemberOfB18cc03ByAddress() {
        MemberStatus member = AdminJson.decode(B18CC03_JSON.getBytes(UTF_8), MemberStatus.class);

        assertThat(member.isSameMember(createMember("a"))).isTrue();
        assertThat(member.isSameMember(createMember("b"))).isFalse();
    }

    @Test
    void requiresOtherProperties() {
        byte[] json = B18CC03_JSON.replace("\"isUp\":true,", "").getBytes(UTF_8);

        assertThatThrownBy(() -> AdminJson.decode(json, MemberStatus.class))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining("isUp");
    }

    private static MemberStatus createMember(String address) {
        return new MemberStatus(address, new UUID(0, 1), "r", "NORMAL", true, 1, null);
    }
}
