package io.tidemark.server;

import io.tidemark.api.cluster.Role;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Prints a node's {@link JvmOptions} for {@code bin/tidemark}. It scans the arguments itself, because picocli would add
 * 0.3 s to each start, and it leaves their validation to the node.
 */
public final class JvmOptionsPrinter {
    private static final String ROLES_OPTION = "--roles";

    private JvmOptionsPrinter() {}

    /** @param arguments the user's JVM options as one string, then the arguments of {@code tidemark node} */
    public static void main(String[] arguments) {
        List<String> nodeArguments = List.of(arguments).subList(1, arguments.length);
        JvmOptions options =
                JvmOptions.forThisMachine(parseRoles(nodeArguments), nodeArguments.contains("--shared-cores"));
        System.out.println(String.join(" ", options.listOptions(List.of(arguments[0].split("\\s+", -1)))));
    }

    static Set<Role> parseRoles(List<String> arguments) {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        String previous = "";
        for (String argument : arguments) {
            if (previous.equals(ROLES_OPTION) || argument.startsWith(ROLES_OPTION + "=")) {
                List<String> names = List.of(argument.split("[=,]", -1));
                for (Role role : Role.values()) {
                    if (names.contains(role.getWireName())) {
                        roles.add(role);
                    }
                }
            }
            previous = argument;
        }
        return roles;
    }
}
