package dev.tutti.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class MemberStatusTest {
    private static final String JSON = """
            {"address":"a","hostId":"00000000-0000-0000-0000-000000000001","rack":"r","membership":"NORMAL",
            "isUp":true,"ownership":1,"report":null}""";

    @Test
    void identifiesMemberByHostId() {
        MemberStatus member = AdminJson.decode(JSON.getBytes(UTF_8), MemberStatus.class);

        assertThat(member.isSameMember(createMember("b", 1))).isTrue();
        assertThat(member.isSameMember(createMember("a", 2))).isFalse();
    }

    @Test
    void requiresEveryProperty() {
        byte[] json = JSON.replace("\"isUp\":true,", "").getBytes(UTF_8);

        assertThatThrownBy(() -> AdminJson.decode(json, MemberStatus.class))
                .isInstanceOf(AdminException.class)
                .hasMessageContaining("isUp");
    }

    private static MemberStatus createMember(String address, long hostId) {
        return new MemberStatus(address, new UUID(0, hostId), "r", "NORMAL", true, false, 1, null);
    }
}
